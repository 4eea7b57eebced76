# F2621, W2622: a cable that is thin on the way up

**Found by** a tester (a model), on real roofs with a shaped cable, one head-end and three controllers. 0.5.0 has F2621 too.

With nothing failing a gateway sent about 0.7 Mbps up its cable, while the manual asks for 0.55 for the base layer. On 0.7 Mbps each way its viewer had no picture for 9 s in one run, and for all 40 s in another. On 20 Mbps down and 0.5 up every viewer played, but the page said "No head-end feeds a gateway" in 40 of 44 readings.

**Cause.** Each of four cables carried 25 reports and 33 beats a second, and each of those went twice, as a datagram and on the connection. Nothing was ever left out. On 0.5 Mbps the kernel soon held 57 to 128 KB for each cable, which is many seconds of old reports, and connections timed out. Late beats also opened detours, and each of those took the last reports again. The head-end steers by the reports, so the video stopped too.

A large city had a second cause, which the scripts could not show: a gateway repeats every fact that it knows once a second. W2622 had one more. A controller allowed for only 0.2 s of lateness when it asked whether a gateway was fed, so anybody's upload would have done the same.

**Fix.**

- On a gateway's cables any message counts as a beat, as it already did among many gateways. A report leaves out its defaults.
- A gateway is *lean* for a minute after even its quickest cable's round trip has risen by 30 ms (`net/way_up.py`). It sends no copies, and repeats facts only as there is room. A report with no facts joins no backlog, and does not go again round a cut.
- A gateway is fed if its newest report says so, however late that is.

None of it needs format 2. A cable to a node of 0.5.0 keeps all its beats.

| Line, Mbps down and up | Sent up before | Sent up now | Viewer and page now |
|---|---|---|---|
| Wide | 0.68 | 0.50 | |
| 20 and 0.5 | All that fits | 0.28 | Every layer, and "Live" |
| 20 and 0.3, with a queue of 2 s | Not run | 0.28 | The same |
| 0.7 and 0.7 | Not run by me | 0.32 | The base layer, with no gap over 0.1 s once it had fallen |
| 0.55 and 0.55 | Not run | 0.33 | The same |

**Two head-ends needed more.** Their claims and grants come 33 times a second each. With the fix above, 0.7 Mbps each way still froze the viewer for up to 1.8 s in every 5 s. Two more steps were tried together:

- What goes with no copy is deflated against the messages before it, if the other end has said that it can read that.
- While a lean gateway's feeds are cut down, its cables are slow ones, as among many gateways. The controllers then beat a fifth as often.

Such a gateway now sends 0.23 Mbps up where it sent 0.61, and plays without a gap on 0.55 each way. The fall from a wide line to 0.7 Mbps cost it 2.4 s.

**Ruled out, by reasoning.** Loss or a backlog alone is no sign of a thin line. A long, lossy one has both, and needs its copies most.

**A wrong first rule.** A line that had only grown longer stayed lean for the whole minute. On one of 45 ms that lost 2 to 5%, the page then said "No controller leads" in 3 of 99 readings, and with 0.5.0 in none. A delay that stands for 3 s with no backlog now ends it at once.

**Cost.** A lean gateway waits for TCP to make up for a lost report, and a controller that restarts learns a large city's facts over some seconds instead of one. On a thin line one cut cable is noticed after 0.3 s, so its controller may take the gateway for dead for a moment. A line whose delay wanders by over 30 ms may count as lean. A line that drops packets with no queue at all is not noticed.

**Test.** tests/net/test_way_up.py, and `test_f2621` in tests/net/test_fec_channel.py.
