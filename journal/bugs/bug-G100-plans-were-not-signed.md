# G100: plans were not signed

**Found.** The manual gave it as a limit: relays cut chunks of rows for each other, so any roof's key could make rows up. Signatures had been [built and dropped](../no-forgery.md), because `test_y3` failed with them.

**Fix.** The same design. With F61 fixed, `test_y3` passes unchanged: its longest starvation was 1.76 s with signatures and 2.30 s without, in one run each. I did not trace the earlier failure.
Two things are new. The signing key depends on the mesh, since an earlier mesh's rows are other relays'. And a site file from 0.3.0 keeps its checksum and runs, though it checks no signature until it is replaced.

**Test.** `test_g100_only_the_plan_key_can_give_a_relay_a_slot`, `test_g100_a_site_file_from_0_3_0_still_opens` and `tests/messages/test_signing.py`.

**Cost.** A signature takes 64 of a chunk's 443 bytes, and each relay keeps 16 kB. That run had two rescues in place of one. Old and new nodes cannot share the air. The effect on rates and on other disasters was not measured.
Stamps and the time are not signed, so a thief can still cause collisions.
