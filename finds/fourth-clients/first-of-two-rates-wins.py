"""Of `Capacity (A to B)` and `Capacity (B to A)`, `import` reads only the first, though that is the faster.

The tester is a model. --arrows heads them with arrows down and up. --used has `Bandwidth (used)` before
`Bandwidth (total)`. --control heads them `Capacity (down)` and `Capacity (up)`.
"""

import sys

from maps import CONTROL, judge

headings, rows = "Capacity (A to B),Capacity (B to A)", "b,c,dsl,100,3\nc,d,dsl,50,10\n"
if CONTROL:
    headings = "Capacity (down),Capacity (up)"
elif "--arrows" in sys.argv:
    headings = "Mbps \N{DOWNWARDS ARROW},Mbps \N{UPWARDS ARROW}"
elif "--used" in sys.argv:
    headings, rows = "Bandwidth (used),Bandwidth (total)", "b,c,dsl,0.2,3\nc,d,dsl,0.1,10\n"
judge(f"source,target,type,{headings}\na,b,wifi,,\n{rows}", [3, 10])
