# W665: after a join, an added gateway's working cable was recorded as cut

**Found by** a tester, a model, on real processes.

**Cause.** The head-end said whom it was connected to before the store had named that gateway, and only known gateways were noted.

**Fix.** The head-end's word is kept whole.

**Test.** The one named W665 in `tests/faults/test_replaced_paths.py`.
