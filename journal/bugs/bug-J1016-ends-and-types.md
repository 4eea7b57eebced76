# J1016: ends were read from their status, and strange types passed as radio

**Found by** an independent tester, a model (`uisp-link-ends`, `unknown-type-unannounced`).

**Cause.** `status` is also the name of an object that gathers fields, so it was skipped in `from.device.status`, which left `from`. And a
link's type and status were pooled before the type was looked up, so a known status vouched for an unknown type.

**Fix.** A heading that ends in such a word names nothing, and guessed ends must not all be states. Of several names for an end, those that are sites' count.
The type is judged by itself. Behind all readers, `sense.py` stops an import whose links mostly end at a status, join a site to itself or miss the sites.

**Tests.** `tests/maps/test_sense.py`.
