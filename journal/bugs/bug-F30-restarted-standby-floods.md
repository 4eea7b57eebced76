# F30: a standby that had restarted flooded a thin line at a hand-over

**Found by** an independent tester, a model, on real processes. With 1.5 Mbps to the gateway, a planned hand-over was dark for 5 to 6 s.

**Cause.** A standby judged a line by the same reports as the active head-end, though it sent nothing. One that had not seen the line overflow took it for wide.

**Fix.** A head-end that has not fed a gateway for a second takes the gateway's word for what it is given ([F27](bug-F27-takeover-floods-a-thin-line.md)), and judges nothing itself.

**Test.** `test_f30_…` in tests/head_end/test_slow_lines.py. In the tester's script no picture is now lost.

**Cost.** None seen.
