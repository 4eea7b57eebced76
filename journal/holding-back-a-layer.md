# Holding back a layer that keeps breaking

## The problem

While nothing fails, an access point may see four unasked layer changes a minute. Under standing loss an upper layer breaks, rises at
the next keyframe and breaks again. The outside checker found up to 11 a minute; the audit excuses any lossy link and saw none.

By 1fbc21b better repair had removed most of it: eleven of the checker's rough cities (seeds 2000002 to 2000012, at 80 relays)
kept the clause with no restraint at all. To see what was left, mixed-links was run for 70 s with its losses and without its kills
("standing" below). Changes there are counted from 5 s after the loss began, over the whole run.

## Options

| | Nothing (1fbc21b) | Strict budget (4246c7f) | Hold what broke twice (kept) |
|---|---|---|---|
| Standing: most changes at one relay | 15 | 6 | 11 |
| Standing: relays with more than four | 12 | 9 | 12 |
| Standing: worst-served Mbps | 2.23 | 0.52 | 2.23 |
| mixed-links: worst-served Mbps | 1.92 | 0.56 | 1.92 |
| Checker seed 2000002: worst-served Mbps | 5.12 | 3.39 | 5.12 |

Drizzle (2.0), weak-tenth (1.16) and rain (3.42) were the same in all three.

**The strict budget** allows a rise only while there is room for it and one more fall, and takes the last fall down to the base. That
bounds the changes which it counts, by construction. It excused the first 5 s of loss, and a layer that came back after a silence.

The wrong guess was that a failure always shows as a silence. On a lossy mesh a kill moves a relay to a worse path, where upper layers
come late or with holes, just as they do under plain loss. The second was that a plan settles in 5 s: mixed-links commits 16 epochs in its
first 12 s, and the top layer breaks twice while the ladder is widened and thinned again. Relays spent their budget on both, and then
sat on the base for a minute beside good video.

**Holding what broke twice** also excuses breaks within 2 s of a switch of epoch, and never drops a layer that is whole. It cost no rate
in the shared scenarios, but in one of five rough cities (seed 2000010) the worst-served rate fell from 4.41 to 2.53 Mbps, for 14 changes
in the busiest minute in place of 22. It is no bound: it acts only under a plan that stands still.

## What remains

Ten of the twelve relays had at least half of their changes while the plan was still settling, 5 to 11 s after the loss began.
At the one that was traced, keyframes of the one-slot top layers arrive 0.6 to 0.7 s late, with little left before the 1 s limit. That wants a cure in the
planner's margins, which was not tried. Until then the audit does not judge the limit under loss.

## A bound after all (555ed25)

Lantern-bay still had 13 changes a minute at 16%. Holding what broke twice excused every break near a switch, and heavy loss brought a switch every second. It also took
a layer that was held up and then given up for one that had stopped.

The strict budget had failed because a relay cannot tell a failure from loss. The leader can, so each commit now carries the frame of its last *trouble*, and the table
takes that to the relays. That was worth nothing until [beliefs held still](still-beliefs.md), since false link-downs were trouble every second. It also needed
[fewer breaks](echoes.md), or the budget would put relays on the base.

| Five bad nights, simulated | Before | With this, still beliefs and the new margin |
|---|---|---|
| Worst-served Mbps, seeds 201, 203, 204, 206 and 210 | 4.35, 5.77, 5.15, 1.95, 2.65 | 4.28, 5.77, 5.09, 2.01, 2.66 |

My first rule let a layer rise whenever one more fall had room. A relay counts from 4.5 s, and the audit from 5, so one extra rise sent a layer that broke every 3 s down to the
base. A relay that still has most of its layers now keeps room for two falls.

The bound has two gaps. The base layer cannot be held back. And loss whose holes are over 4 s apart looks new each time.

It has a price where loss keeps breaking layers and the audit would not count that, as beside a link that has turned unusable. The worst access point of NYC Mesh's weak tenth sat on the
base, at 0.90 Mbps, until a link's crossing 20% counted as trouble.
