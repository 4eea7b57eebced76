"""`import` takes `Bandwidth In` for the capacity, if that is stated only for each direction.

The tester is a model. --average has `Average speed` beside `Downstream` and `Upstream`. --control has one
column for the capacity.
"""

import sys
from importlib import import_module
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "third-orders-and-air"))
headings = "Capacity down (Mbps),Capacity up (Mbps),Bandwidth In (Mbps),Bandwidth Out (Mbps)"
rows = "b,c,dsl,50,10,0.3,0.2\nc,d,dsl,40,8,0.3,0.2\n"
if "--control" in sys.argv:
    headings = headings.replace("Capacity down", "Price").replace("Capacity up", "Capacity")
elif "--average" in sys.argv:
    headings = "Downstream (Mbps),Upstream (Mbps),Average speed (Mbps),Notes"
import_module("tables").judge(f"source,target,type,{headings}\na,b,wifi,,,,\n{rows}", [10, 8])
