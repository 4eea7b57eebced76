# W109: the audit blamed a right run after a roof was removed

**Found by** an independent tester, a model. `apply` added a roof and removed it again. Every later run on that store ended with `invalid-plan`, and exit 1.

**Cause.** The audit measured a mesh by its last standing relay and link. A new record opens with only the last `apply`, so removed roofs at the end of mesh.json counted as not yet built, though plans had rows for them.

**Fix.** run.json has `first_grown`, the size after the first change of mesh. For older records the audit infers it: whatever no `apply` names was inherited. Inference alone would fail if the same run brought that roof back.

**Test.** `test_w109_a_roof_that_an_earlier_run_...`, with and without the new key. **Cost.** One key.

The same verdict had two other causes: [the size cap](bug-W109-cap-forgets-an-apply.md) and [a join](bug-W109-easing-at-a-join.md).
