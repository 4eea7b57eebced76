# Which failure a loss belongs to

## The problem

In old-town's simulated festival, killing r1 darkened 77 access points and the report charged it with 5. The failures' dark seconds
added up to 87 of 182. The report and the operator's page each charged a spell to the last failure before it, with different windows.

A break is dated from when the next picture was due, and the report allowed that to be 0.1 s before its failure. In this run the
kill was in frame 1121, and the breaks were dated from 1094 to 1106, because the picture that it spoiled had long been under way. A
picture may take 1 s, so no smaller allowance is safe. But with a whole second of allowance, time cannot tell two failures apart.

## The options

| Rule | What it gets wrong |
|---|---|
| The last failure, with 0.1 s of lead (0.2.0) | 95 of 182 s go to nobody. Two events in one frame are both charged with everything. |
| The same, with 1 s of lead | Any harmless event within a second takes the darkness of the one before. Reasoned about, not built. |
| Replay the failures one by one, and see which cuts the relay off | Right, but one search for each standing failure after each event. |
| Label each dead relay and link with its failure's number, and search for the widest path | The same answer from one search. Kept. |

A path is lost with the earliest failure on it, and a relay is lost with its last path. So the failure to blame is the greatest, over
paths, of the least label on the path. The same search runs over three graphs: the mesh, the running plan's senders of a layer, and the tree.
It keeps no state about relays, so it also says who takes over when the first of two cuts is mended. Time decides only among
failures that are on none of the relay's paths, which is how a bystander is charged.

The kill now costs 77 access points, and the parts make 181.6 of 181.6 s. With real processes and five overlapping failures on old-town
(one run), the page and the report gave 33.55 and 33.45 s for one relay, 6.40 and 6.36 s for the next, and 522.4 and 522.9 s in all.

## Wrong guesses

- I first let any standing failure answer for the tree. A rescue plan's tree is fixed, so it runs through relays that died long ago, and
  they would have been charged with every later rescue. Only recent failures now answer for the tree before time does.
- I expected the floor to need only the same attribution. But it was also read half a second before the failure, when another failure or a
  flap could have brought it down, to nothing at worst, and then it always "held". It is now the highest of the 4 s before. In one
  lantern-bay storm, that moved the last failure's `floor_back_s` from 3.67 to 16.47 s: five layers really took that long to come back.
- The outside checker demanded an outage of every failure in whose 3 s it began. That is the wrong answer under overlap, and it now
  accepts it from any one of them.

## Plans that never run

Every plan now comes with a rescue plan that seldom runs, so rows changed are counted between the plans that were on the air. A rescue is
committed long before the failure that calls for it, so it alone is dated by its start. A lantern-bay storm rewritten to have 3,166 plans, of
which 1,583 ran, takes 28 s of CPU to audit, against 9.5 s with its own 33 (one run each, on a busy machine). The rules were checked only once for
each distinct plan there; a new one takes 9 ms more. Before the collector was told to run rarely, decoding plans took three times as long.
