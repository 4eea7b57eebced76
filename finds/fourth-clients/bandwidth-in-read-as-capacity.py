"""Beside a stated `Capacity`, `import` takes a monitor's `Bandwidth In` and `Bandwidth Out` for the capacity.

The tester is a model. --bitrate heads them `in_bitrate` and `out_bitrate`, and --control `Rate In` and
`Rate Out`.
"""

import sys

from maps import CONTROL, judge

TRAFFIC = "in_bitrate,out_bitrate" if "--bitrate" in sys.argv else "Bandwidth In,Bandwidth Out"
ROWS = "a,b,wifi,,,\nb,c,fiber,1000,0.3,0.4\nc,d,dsl,20,0.2,0.1\n"
judge(f"source,target,type,Capacity,{'Rate In,Rate Out' if CONTROL else TRAFFIC}\n{ROWS}", [1000, 20])
