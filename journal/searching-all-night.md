# Searching all night

## The problem

`benchmarks/hindsight.py` sets a run beside fresh plans for the same failures. Over twelve bad nights 3cb89ac got 0.81 of what those
gave, and 0.61 at worst. The traces showed a plan that was worn thin by repairs, and local steps that won back one slot in several seconds
or none. The only real search came after 10 s of still links, took 3 s, and was thrown away if any epoch came meanwhile.

All figures are single runs on a busy machine. One night moves by 0.02 to 0.04 of its share between like variants, so small
differences are noise. Some come from runs with no radio, which use the real scheduling and jobs, and are marked *dry*.

## A search that starts from the running plan

I expected the search to need its seconds. It does not: ten steps come within a slot of four hundred. Mean lowest Mbps after four kinds of
failure, with half of the asks changed:

| Search | Two crowded cities of 500 | lantern-bay | Its seconds there | Its new senders there |
|---|---|---|---|---|
| The repair alone | 2.55 | 4.50 | | |
| From nothing, 10 steps | 2.85 | 4.90 | 0.25 | 65 |
| From nothing, 120 steps | 3.00 | 5.10 | 1.2 | 68 |
| From the repaired plan, 10 steps | 2.95 | 4.90 | 0.10 | 12 |
| The same, with a price on new senders (kept) | 3.00 | 4.90 | 0.09 | 6 |
| Eight searches of 15 steps, for those who ask only | 3.05 | 5.20 | 1.4 | 45 |
| Two of 60, the same | 3.05 | 5.20 | 1.3 | 43 |
| Hindsight: 400 steps, no reserve | 3.05 | 5.40 | | |

Many short searches find what one long one does, and a short one never keeps the answer to the next failure waiting. So there is
one kind of job, in six styles. I did not try searching on the followers: the time goes to switches and rescues, not to the search.

Where few ask for much, annealing cannot straighten the top layer's long paths. Laying them afresh, with a toll wherever the last laying
found no slots, beat hindsight's own search in 18 such cities:

| Eight searches in a row | Mean lowest Mbps | After the first |
|---|---|---|
| Hindsight | 4.24 | |
| Annealing only | 4.13 to 4.29 | 4.02 to 4.13 |
| Laid afresh once | 4.20 | 4.13 |
| Laid up to six times at each rung, with tolls | 4.47 | 4.29 |

That replaced the local annealing (`reroute.py`) and the local laying afresh, which 3cb89ac has. I also removed `tidy.py`, and had to put it
back: no search runs at the top rate, so nothing else retires needless senders there.

## Fitting the present asks does not last

Those 4.47 came from giving three layers only to those who ask. Under churn most of it is gone within a second: a raise does not fit,
the ladder is thinned, and the search starts again. Dry, it gained 0.05 Mbps for twice the large switches, and a raise got 1.2 Mbps while it waited.
With real processes, fitting only the top layer to the asks (04013e9) took lantern-bay's festival through up to 93 epochs where 3cb89ac had 15, for no
clear gain. So a popular top layer now goes to everybody (bf4dc5f); dry, six cities gave 3.67 against 3.65.

I tried not thinning for a raise, and searching at the running ladder instead. Dry it gave 3.79 against 3.83, and was never committed.

## What a search's result must survive

| Seen | Cause | Change |
|---|---|---|
| In cities of 900 the same better plan was found five times and never ran | An improvement overtook it, and by the next try a new raise made it look worse | The next search only serves those raises, and lesser improvements are dropped meanwhile |
| Layer 5 was taken from nearly a hundred relays for standbys | One waiting raise made it count as a layer above the floor | The floor is what three quarters of those who ask get. With the row above, dry: 3.56 to 3.64 and 3.53 to 3.72 in two cities of 900 |
| The cluster went back to an earlier plan two slots thinner | The same one raise | Raises are served before plans are compared, and two repairs are compared by the sum of their rates |
| Nothing was found for 8 s in a shower | The search shunned links over 7%, which cut through the shower | Anchored styles keep what a repair keeps. Five such moments went from 3.2 or 3.6 to 4.0 |
| The ladder was thinned for dead relays | After a second, a doubtful link is used in case its relay lives | Such a relay counts as asking for the base layer |
| Layers came back half a second after a short rescue had ended | Relays took its gap for a switch's and fetched it, ahead of the keyframe | Nothing is fetched across a rescue, and no table follows its end for 0.5 s |
| Three lossy nights of 900 relays broke the limit on unasked changes, and the storm fell to 2.3 Mbps | My reading: each large table borrows slots, pictures grow late, and a layer that breaks twice is held back | Under loss, three searches in 20 s (bf4dc5f). Two of those nights then kept it, and the storm gave 4.35, though the relays had been mended meanwhile too |

## Repairs

Since a slot now comes back within a second, a repair gives one up before it moves other senders' slots. Rows changed, and the mean
lowest Mbps straight after, over every third sender of three cities:

| Repair | Median rows | Mbps |
|---|---|---|
| 3cb89ac | 13, 15, 14 | 5.08, 5.05, 4.64 |
| An unchanged row costs three times as much to touch | 13, 13, 12 | 5.04, 5.01, 4.62 |
| And the best of four seeds | 10, 12, 11 | 5.13, 5.12, 4.73 |
| The dearer row, and thinning first (kept) | 9, 11, 11 | 5.02, 4.88, 4.53 |

I kept the order in which layers are thinned. Dropping upper layers before layers 2 and 3 are thinned would make bystanders of a whole city
after one failure, and the search does the same half a second later where that is allowed.

## What was left after that

On twelve nights that played no part in the design (04013e9), the worst-served lost about 4% to rescues, 3% to the second on the base layer
after each trunk failure, 2% to thin plans just after a fault, 2% to thin plans later, and 1% to missing layers. It gained 2% by not always asking for much.
The worst nights are cities of 900 with three or four rescues, and their worst 5 s is a rescue on top of a district's own outage.

Night 6, with 900 relays under 2% loss, is the worst: in five runs from 0.60 to 0.77 of hindsight, and in the last four it broke the limit on unasked
changes. In one trace 500 access points lost layers for seconds after two large switches in a row. But 5 s between them did not help (0.67, still
broken, and night 10 broke it too), so that is not the whole cause. That change was not kept.

The tables were not late, as we had guessed. The pictures were: the search had made the tree 64 to 80 hops deep, and every hop waits for its repairs.
We tried three limits on a search's result, one run each (the commit "Try three limits on a search's result under loss"). All kept the limit on changes.

| A result is dropped if | Night 6, Mbps | Night 10 |
|---|---|---|
| Never | 2.39, limit broken | 3.01 |
| It raises the worst path's summed loss above 1 (kept) | 3.06 | 3.01 |
| That sum is above 0.3, and over 100 relays gain a layer | 2.73 | 3.01 |
| That sum is above 0.3 | 2.99 | 3.08 |

The first names the cause, and leaves the search at work in lossy cities. It was chosen on the night that it mends, so it proves little about others.
Since b0cd676 the search counts depth and loss itself; [the last tenth](the-last-tenth.md) goes on from there.

A search rewrites hundreds of rows for a handful of new senders, because the colouring evicts freely. Finding its slots by the repair's short
chains would make switches small, and might make the ration under loss needless. Since c2c4ad0 it tries them first, though in a full frame most searches still
change a quarter of the rows or more.

## A stronger search

| Change | Why | What it gains |
|---|---|---|
| A relay may go unheard at a rising price, and a crowd that stays full loses a sender by force (b0cd676) | The annealer never cuts a sender off, so it could not move a trunk. | Tight rungs are found several times sooner, by that commit's account. Its runs were not kept. |
| A search fits the trunk's standbys and rings itself (c2c4ad0) | Its colouring finds room where a repair's short chains do not. | Not measured alone. |
| A repair tries up to four paths, within a limit on its work (fa9783f, 6d07996) | Rings at several layers had raised the median to 11 rows. | See the single failures in docs/benchmarks.md. |
| After each stretch the search goes back to its best levels, and pays for straying (6d78d7b) | Cured districts came undone as fast as others were cured. | Dry, 14 cities under churn: 3.83 to 3.89 Mbps. Most of that is two crowded cities. |
| A soft wish for layers that are not asked for yet (91c75fe) | It might leave room for the next raise. | It was taken back. No figures were kept, and the commit has its weight at 0. |

## A 14th slot on lantern-bay

There is one. Annealing the senders together with eight colours of 14 slots each, and polishing the result with the usual colouring, gives
5.6 Mbps to all who ask (33e3afe). `tests/planner/test_cover.py` keeps that plan and checks it against the rules. It needs the longest control cycle, and the method
assumes that nearly all senders have one size, so it stayed a sketch. `plan --seconds 10` finds 13 slots.

## The rules in 0.5.0

The leader searches whenever the lowest rate is below the top. The search tries the ladder one slot wider, first in windows and then across the city.
Beside it, an *improvement* serves viewers who have asked for more. Once the links have been still for a minute, a *renewal* plans afresh, and is kept if it is better.

None of them delays a repair, and repairs do not void their work:

| Meanwhile | The result is |
|---|---|
| A link failed that neither plan uses | Committed |
| Another plan was committed, or a link came back | Brought up to date by the next repair or search, whichever ends first |
| A repair overtook a raise | Made again, by the next improvement or repair |

So that pictures stay steady, a search takes no layer from anybody for 3 s after a failure, and otherwise only once a minute from any relay.
