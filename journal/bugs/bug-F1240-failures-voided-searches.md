# F1240 and F1241: failures voided searches and raises

**Found by** a diary of the leader's jobs on rough nights. In night 2 a plan of 5.6 Mbps was found at 5.5 s, and nothing as good ran until 8.1 s. A raise waited for all of that time.

**Cause.** Any change of the links dropped a result, even one that touched neither plan. A single failure also discarded the last find, and sent the search back to its first style.
On lossy links one comes every second (F1240). No improvement began within 0.2 s of such news, and no repair served a raise (F1241).

**Fix.** See [keeping-what-was-found.md](../keeping-what-was-found.md).

**Tests.** `tests/controller/test_improving.py`, `test_overtaken_results.py` and `test_jobs.py`.
