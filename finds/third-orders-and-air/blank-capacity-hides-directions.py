"""One radio link's `Speed` makes `import` pass over `Downstream` and `Upstream` in every other row.

The tester is a model. --control leaves that one cell blank.
"""

from tables import CONTROL, judge

ROWS = f"a,b,wifi,{'' if CONTROL else 54},,\nb,c,fiber,,100,40\nc,d,dsl,,16,1\n"
judge("source,target,type,Speed,Downstream,Upstream\n" + ROWS, [40, 1])
