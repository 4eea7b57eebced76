"""A column that `import` takes for traffic in one row gives the capacity of the next, whose `speed` is blank.

The tester is a model. --control leaves the traffic's columns out, and the tunnel then gets the assumed 100
Mbps.
"""

from maps import CONTROL, judge

ROWS = [
    "source,target,type,speed,rx_throughput,tx_throughput",
    "a,b,wifi,,,",
    "b,c,fiber,1000,0.3,0.4",
    "c,d,wireguard,,0.2,0.1",
]
judge("".join(",".join(row.split(",")[: 4 if CONTROL else 6]) + "\n" for row in ROWS), [1000, 100])
