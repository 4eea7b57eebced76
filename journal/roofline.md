# How far the two critical paths are from the machine's limits

## The problem

The aim is 900 relays and 40,000 viewers in real time on 10 cores. relay-cpu.md and crowds.md had cut costs without knowing how low they
could go. `python -m benchmarks.roofline` now measures the bare steps. All of this is from virtual AMD EPYCs with Python 3.11, whose
speed follows their neighbours' use of memory by up to a factor of two. So limits are ranges, and changes were measured side by side.

## The limits

| Step | Limit | Today | Ratio |
|---|---|---|---|
| A copy | 46 to 81 GB/s in the cache, 9 to 16 from memory | | |
| A viewer's write, of 46 kB on average | 8.0 µs on a calm machine, 15 on a busy one | 11 and 16 µs | 1.1 to 1.4 |
| Viewers a core at one relay, at six writes a second | 20,800 and 11,200 | 15,200, and 9,600 to 11,700 | The same |
| The same for 1,800 viewers at 40 relays, as in a city | The same | 8,700, and 4,900 | 2.3 |
| A wake among 900 processes: `cat` | 16 to 42 µs | | |
| The same in Python, with an inbox of 70 kB | 32 to 65 µs | 270 to 350 µs, and 460 if watched | 5 to 8 |
| The shard's side of that wake | 18 to 33 µs, or 1.3 to 2.5 ms a frame | | |
| Writing a frame's 5 MB of inboxes | 0.3 to 0.55 ms | 0.5 ms | 1 to 1.7 |
| Playing a frame | Not found; it seems bound by misses in about 3 MB of state | 2 ms | |

So the send path is near its limit, and only fewer writes would move that, which the 0.25 s gap forbids. The wake is not. At the limits the
city's 75 wakes a frame would take 0.25 to 0.5 cores and take 3.2, and 40,000 viewers would take 1.9 to 3.6 cores where, scaled from one, their servers take 4.6 to 8.
With the city's 7.7 cores that is 12 at best, before the watched relays' extra core. **The aim is out of reach until the relay is compiled.**

## Where a wake goes

A scratch rig replayed a simulated lantern-bay's inboxes to 899 forked relays, and checked that every variant gave the same orders.
Of 300 µs, the socket took under 50, the clock 28, reading runs 31, finding pictures 36, handing them over 18, and the neighbours 23. The
rest was spread thinner. The same steps take 180 µs in the simulator, where the code is warm but the data are not.

| Change, by itself | Gain | Kept? |
|---|---|---|
| The relay's modules compiled by mypyc, untuned (6a58636) | 272 to 163 µs, and 303 to 212. In the festival, relays took 2.6 cores, not 3.6. | No |
| Offsets taken out of a picture in two passes (47ad923) | A watched wake: 493 to 460 µs, and 423 to 395 | Yes |
| An outage's holes given up together (048f4aa) | Wakes after a cut: 371 to 356 µs, and 336 to 325 | Yes |
| An inbox sorted into layers once (dbcbdc1) | Inboxes: 0.86 to 0.47 ms a frame, and 0.77 to 0.56 | Yes |
| `memmove` for the air's copies (6825d2e) | None shown: 0.49 to 0.47, and 0.54 to 0.56 | Yes; it is no slower |
| No collector; a heap with its holes filled before the fork; `malloc` that never trims; a short cut for lossless links; Debian's optimised Python | None above the noise. These were scratch trials. | No |

mypyc is the only large gain. It needs a C compiler where today `make` needs none, takes 50 s, and turns a wrong annotation into a
relay's crash. A fallback would leave two products to test. It belongs at the start of a release, with wheels, not at the end of one.

## Where a viewer's write goes

With 40 relays, half of a server's time is in the kernel, a quarter is work for each relay, and a ninth is Python for each viewer.

| Change, by itself | Server's cores, 1,800 viewers at 40 relays | Kept? |
|---|---|---|
| Pictures compared as they come, while in the cache (599a355) | 0.255 to 0.244, 0.296 to 0.281, and 0.292 to 0.294 | Yes |
| One `Place` for a write, not two for each picture (476faac) | 0.244 to 0.236, 0.293 to 0.281, and 0.304 to 0.294 | Yes |
| A bare loop over the sockets of viewers at one place | 0.270 to 0.255 | No |

I had expected the last to be the cure. It was a scratch trial that ignored short writes, so 6% is more than a sound one would give, and a
native loop could add little. Not followed up: in one run of three, beside heavy use of memory, `sendfile` cost 15 µs where `send` cost 28.

## Why ten cores lapse

The mean is 7.5 to 8.5 cores. While the air fell behind, relays took 3.5 to 5.5, and **0.6 to 1.7 cores were idle**. Senders wake in one
frame of four, and the hub made each of the three light frames last 5 ms, to keep its catching up to twice real time. That limit now holds over
four frames (161af6d). The storm on 32 cores then gave 0.988, against 0.943 and 0.966, and its worst lag fell from 288 to 61 ms. That is one run, which also made fewer plans.

The festivals below ran two or three at a time on one machine, 10 cores each, so they are worse than one alone. Those in the second column
were squeezed into 28 s. Its first pair, 0.61 and 0.63, met a stall of the whole machine and is left out. 6a58636 has the switches.

| Variant | Before that change | With it | Kept? |
|---|---|---|---|
| Three shards | 0.888, 0.857, 0.948; squeezed, 0.976 | 0.792 | Yes |
| Two shards | 0.794 | | No |
| Four shards | | 0.975, 0.949, for 0.3 cores more | No |
| Short time slices for the hub and shards | 0.822, 0.909 | | No |
| Planning at idle priority, and the recorder at nice 10 | 0.911, 0.967 | 0.982, and 0.983 for a whole festival alone | No |
| The last two, with two shards | 0.860, 0.856 | | No |
| The compiled relay | 0.929, 0.966 | 0.987 | No |

Runs of one variant differ as much as the variants do, so on 10 cores the hub's change is not shown to help. Idle priority probably does, by
about 0.3 cores while the air is late. But on a busy machine it would starve the jobs that win the rate back, and the rate is the headline.
I had expected fewer shards to help, since each repeats the physics. They did not: a shard's own frame is on the critical path.

## What a rescue and a storm cost

In the simulated storm, a rescue has 170 to 260 wakes a frame, against 70 on a dry night, and up to 850 in one frame. They are cheap ones, so
the relays' total is no more than under the storm's 1% loss, which by itself makes it two to three times a dry night's. Single steps then
take 5 to 25 ms, and the whole air waits for each. Those were not traced.
