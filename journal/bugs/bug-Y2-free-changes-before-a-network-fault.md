# Y2: the audit freed layer changes for 4 s before a head-end's network fault

**Found by** the first build's own review of its judges.

**Cause.** A real partition reaches the record 2 to 4 s late, and the audit had been loosened so as not to blame the changes in between. By the contract a cable is broken only while the record shows it.

**Fix.** The allowance is deleted.

**Test.** `test_a_network_fault_at_a_head_end_frees_no_more_changes_than_another`.

**Cost.** A partition that costs an access point five layer changes before it is recorded fails the audit.
