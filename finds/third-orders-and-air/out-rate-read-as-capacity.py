"""Beside a link's `speed`, `import` takes its traffic, `out_rate`, for its capacity.

The tester is a model. --control heads the same figures `in_mbps` and `out_mbps`.
"""

from tables import CONTROL, judge

TRAFFIC = "in_mbps,out_mbps" if CONTROL else "in_rate,out_rate"
ROWS = "a,b,wifi,,,\nb,c,fiber,100,0.3,0.4\nc,d,dsl,20,0.2,0.1\n"
judge(f"source,target,type,speed,{TRAFFIC}\n{ROWS}", [100, 20])
