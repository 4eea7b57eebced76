# A restarted head-end that made no picture for 4 to 10 s

An independent tester, a model, saw this in 3 of about 45 restarts with no controller majority, and in none of 50 with one. The machine's load was about 80, and the air kept 0.99 of real time in the two longest.

A replaying head-end makes no picture until `open_studio` has built two sets of libvpx encoders, one for the broadcast and one for retakes. Each set touches 440 MB, and most of its time is page faults.
The air does not wait for that, so it can keep its pace meanwhile. Timed on two cores, with the tester's mesh of 8 relays:

| Beside the run | Majority | `open_studio`, CPU | Wall time |
|---|---|---|---|
| Nothing on those cores, 6 restarts | none | 0.7 to 0.9 s | 0.9 to 1.2 s |
| 8 busy loops, 3 restarts | yes | 0.7 to 0.8 s | 4.7 to 5.5 s |
| 8 busy loops, 2 restarts | none | 0.7 s | 4.3 and 5.1 s |

So a lack of CPU is enough, and the majority plays no part. Both loaded runs broke promise 4. Their air slowed to 0.76 and 0.85, unlike the tester's, whose own restarts were not timed.

The retakes' encoders are now built only when one is due, on a thread of their own. In five forks each on two cores, `open_studio` took 0.89 to 1.02 s before, and 0.47 to 0.51 s after.
A head-end with a fifth of a core would still take over 2 s.
