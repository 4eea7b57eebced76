# E4: `/links` printed codes for an address that was not served

**Found by** earlier checks from outside, by models. The rest of E4, about ports, has another cause.

**Cause.** The sheet took any address, even on a run that listened only on loopback.

**Fix.** The first build of 0.3.0 prints codes only for an address that the port listens on, or by which the sheet was opened, and only if the relays serve beyond loopback. Otherwise it says what to do.

**Test.** `test_codes_are_printed_only_for_an_address_that_the_run_serves`, which failed without the check. **Cost.** For another name, the sheet must be opened by that name.
