# W109: under a size cap the audit forgot an `apply`

**Found by** an independent tester, a model. Once the cap had cut the logs, promises 1 and 3 read as broken, and the added access point as dark.

**Cause.** The cap folded away the line of commits.jsonl that dated the new mesh, so its links stayed unbuilt.

**Fix.** That line stays. Where an earlier release has taken it, the audit uses the next that is left.

**Test.** `test_w109_w117_t105_a_size_cap_forgets_no_order`. **Cost.** One line for each `apply`.
