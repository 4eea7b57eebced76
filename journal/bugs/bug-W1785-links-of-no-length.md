# W1785: `advise` said that new links span at most 0 m

**Found by** a model as tester, on a mesh that is all backhaul.

**Cause.** The range is taken from the links on the air, and there were none.

**Fix.** It says that no such link is weighed, and what to give for one or for a dish.

**Test.** The one named W1785 in `tests/advice/test_backhaul_commands.py`.
