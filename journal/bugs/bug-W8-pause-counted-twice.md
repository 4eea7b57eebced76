# W8: a pause's darkness was counted twice, as an outage that never was

**Found by** two independent testers, both models. The first build of 0.3.0 still had it: 2,487 access-point seconds against the audit's 2,260.

**Cause.** On a resume the relay's report from before the pause counted again, which ended its darkness. Its next report was dated to the start of the pause, and began a new spell from there.

**Fix.** For half a second after a resume, a report from before the pause does not count. And however late a report comes, no spell can begin before the last one ended.
The same script now gives 2,184 against 2,193.

**Test.** `test_w8_a_pause_is_counted_once_though_its_relay_reports_it_afterwards`, with a prompt report and a late one.

**Cost.** A pause too short to break the stream can show as up to 0.5 s of darkness.
