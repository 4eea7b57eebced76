# W2920, W2921: `apply` took the absence of a doubt for a proof

**Found by** a tester, a model, on real roofs over IP.

| Id | How it showed | Cause |
|---|---|---|
| W2920 | Another operator put the earlier file back while the command waited. It then said that the roof might be switched off. | `removal` in `/status` is null both once a removal is proven and once it is undone. |
| W2921 | The command was interrupted and given again. It said "in force" at once, and the page then took the file back. | It waited only if its own difference removed something. |

**Fix.** After its wait the command reads the mesh again, and exits 2 if what it removed is back. A file that changes nothing waits for a proof that is under way.

**Cost.** One more request.

**Tests.** `test_w2920_...` and `test_w2921_...` in tests/web/test_detours.py.
