# Judging a run that has a playout delay

## The problem

The contract gained a delay, XORs across layers, starvation, one-way loss and weak links. The audit and the outside checker had to judge
these before the transport existed, without its code, and go on judging older records as before. `delay_s` in `run.json` tells the two apart.

## What a relay played

`served` has a row only at each change, so a rule must say when the pictures between rows were due. The audit works picture by picture
(`audit/viewing.py`), and the checker frame by frame (`tests/outside/playout.py`).

| Way to cheat | What stops it |
|---|---|
| Name a later frame for the next picture, and so fill the buffer unseen | A picture lasts only until the next was due by the old row. One frame is forgiven, for rounding. |
| Play a picture twice to cover that wait | A picture is played once in a relay's life. |
| Play later than the delay | Such a row is a breach. |
| Use what was heard before a kill | The audit judges the relay's waiting pictures at the kill, and then wipes all that it holds. |
| Keep an XOR until it can be undone | It gives a packet when it is heard, or never. |
| Jump ahead over pictures that lack a layer | Nothing. The contract allows it after a reconnection, and a relay can always say that it had one. Starvation bounds it for the base layer. |

## Where the contract had to be read

- **When a starvation begins.** Taken from any completed picture, it would begin a second before each break, since the pictures of that
  last second begin no unbroken one. That would cut promise 4 to 2 s. It begins with the last picture before a break, or before a wait of over 0.3 s.
- **A second that could not finish**, because the relay became unreachable or the record ended, counts as unbroken.
- **"In that minute".** A minute lies within the counted span, or is the whole of a shorter one. A change of loss in the first counted frame is before it,
  so the uniform cases stay bound by four changes. A path is the one down the running tree. A new parent is no change of loss, since the system picks it.
- **A slow line** is known only by the head-end's own word. The first version let that excuse layer changes and a lagging epoch. The system could give
  itself that excuse, so now the verdict is *not shown*.
- **A block by bursts** is shown by both directions' losses only while they lose alike.

## Speed

The records are of 0.3.0's simulated festival on lantern-bay, with 18,750 changes of loss and, on fair links, 14.7 million transmissions. Each figure is one run on a busy machine.

| | Fair links | Real links |
|---|---|---|
| 0.3.0 | about 13 min, and 6.7 GB with the simulation | stopped after 7 min, at 6.7 GB |
| Constant time for each change of loss | 40 s | |
| With threads, and the too lossy links kept as a set | 37 s, 0.8 GB | 65 s, 0.9 GB |

The new transport's record of the festival on real links has 13 million transmissions. It is audited in 55 s and 0.9 GB, on one core of a busy machine.

The guess was that the replay of who held what was the cost, and that it should become one compiled pass. It was 11 s, of which the compiled loop was 5.
The minutes went to the events: each copied every link's loss, searched the mesh three times, became a moment for blame, and began a new reading of `lost`.
Now a change of loss that leaves each link usable, weak or neither begins no new situation, and changes within 0.25 s are one moment.
On fair links every figure stayed the same, but for the entries of `repairs` that are changes of loss. A link that was already unusable no longer fails again.

Reading ahead and checking slots in two more threads took the pass over the air from 17 s to 11 s. It made the peak of memory depend on timing,
so the test that a longer record takes no more memory failed once. It was taken out.

Leaving the rates out of each situation silently emptied the morning report's table of lossy links, which two of its tests caught. It now asks for one link's loss at a frame.

## What the two judges found in each other

Twelve drawn trials of the new transport were simulated, and each record was judged by both. Every figure agreed. In one, the audit charged a break to the death of the head-end,
1.2 s after the missing picture had left the encoder, because it looked back from when the picture was due. It now looks forward from when the picture left.
Taking that as the whole delay before was wrong too: a relay that had just restarted played sooner, and its next break was charged to its own earlier death. The audit uses each relay's own lag.
On real processes, the checker believed a row that a relay wrote two frames after its recorded kill, even after the restart.

The check that a repair stays in its district first counted an access point as far only if its whole path interfered with nothing in the district, and no event came in the 5 s before.
It then applied to no drawn failure at all. With the access point's own relay as the measure, it applied to 17 trunk failures in seven cities of 250 to 400 relays, and all kept it.
The figure `failures_with_far_relays` says how often it applied.

Twenty more trials showed that both judges had to use a relay's own lag, and that with a delay no fault counts which was over before the picture left. After that they agreed on all twenty.
