"""A `capacity` of "unknown" hides the row's `Down (Mbps)` and `Up (Mbps)`, so a line of 3 Mbps gets 100.

The tester is a model. --zero writes 0, as equipment does that knows none. --control leaves the cell blank.
"""

import sys

from maps import CONTROL, judge

CELL = "" if CONTROL else "0" if "--zero" in sys.argv else "unknown"
ROWS = f"a,b,wifi,,,\nb,c,fiber,1000,,\nc,d,dsl,{CELL},16,3\n"
judge(f"source,target,type,capacity,Down (Mbps),Up (Mbps)\n{ROWS}", [1000, 3])
