# Patching the dark

**Problem.** Killing 40 of 4,000 relays darkened 6, and the rescue then took the upper layers from 3,832 (simulated, with the new transport).
In lantern-bay's storm, a trace showed three ordinary repairs lighting everybody 0.1 s *before* the rescue began.

All runs here are simulated, and single.

## A patch is laid over the repair

The plan was a state like the rescue: commit a patch, wait for the news, and then repair once. It was not built. The storm's trace showed that repairs every 0.2 s give most relays their upper layers back
within 0.7 s, and that the one repair after a rescue changed 273 rows. So repairs go on. A job that names dark relays returns two plans, the leader commits the patched one, and the next repair sets out from the other.
Lifting a patch is committing the plan beneath. A new leader knows no such plan, and its improvements tidy the patch away.

## What a slot may cost

Thirty static blows of 1 to 12% on lantern-bay. Only dead senders are known. The repair alone left somebody dark in 17.

| A slot is not taken if it costs a layer to | Lit relays that lose a layer: p90, most | Dark ones: p90, most | Blows that leave somebody dark |
|---|---|---|---|
| No limit | 15, 173 | 175, 766 | 0 |
| One lit relay, or 10 dark | 0, 27 | 39, 165 | 0 |
| One lit relay, or 3 dark | 0, 27 | 9, 21 | 0 |
| Anybody | 0, 0 | 0, 0 | 2 |

With 3, towns of 200 whose failure was not known at all stayed partly dark in three shapes of six, so 3 is the limit only until some relay is overdue. Then there is none.
With prices worked out once, two senders that stood in for each other both gave way, and 549 lit relays of lantern-bay-fair lost a layer. They are now worked out again after each cut: 0.

## The table is the slow part

In a ring of 900 with 44 hops, 54 deaths darkened 684. The patch added 490 senders, took 0.7 s to plan as charged, and its table crossed the dark at about 3 frames a hop, for 1.2 s.
Every dark sender stops at a switch until it is told its row, even an unchanged one. So a patch is reckoned at a lease, 1 s, 2.9 frames a hop and 0.1 a row, and if that is over 2.2 s the rescue is called at once.

## When to patch

| Trigger | Result |
|---|---|
| A relay loses its path again after a repair, 0.4 s or more after the first time | Cheap for scattered deaths, but 3 of 48 disasters broke promise 4, at up to 4.07 s |
| It loses its path, and more than one thing has failed | Kept |

The first believed its own repairs. With 190 links cut, each repair leaned on a link whose cut was not yet reported, and for 1.1 s the leader thought that 13 relays or fewer were dark, when 550 were.
Their words then took over a second to come, and were ignored as stale, so the patch was lifted before it had arrived. Now a relay stays suspect for a second whatever is repaired,
a patch stays whole while any of its relays says that it is dark, and stale words call the rescue if they are many.

## Crowded frames get no patch

Where the frame cannot give every relay a rescue slot, a patch cannot flood either, and only delays the repair. `reboot` 850010 with `--radios` took 3.51 s with a patch for those whom the rescue missed, and 2.43 s without.
Such a mesh goes straight to the rescue, as before. These runs also showed a patch taking two slots at the price of one layer, and so a sender's base. It now pays for every layer that it takes.

## Two more cases that are left to the rescue

Under leases of 64 frames, `loss` 9400002 starved relays for 3.42 s, since the patch and then the rescue each waited one out. Such leases now get no patch.
And one overdue relay, with no report to explain it, was the only word from 103 dark ones for 0.4 s. Its whole branch now counts as dark.

## What it did not gain

The controller grew from 600 lines to about 770 in the five modules concerned, and has two more constants. Flapping links, and the deep and crowded cities of F8, were not worked on.

## A rescue that is known to miss

In `reboot` 850010 a repair had just lit 101 relays that the crowded rescue cannot reach. Three overdue words called a second rescue, which darkened them again: 3.31 s.
None is now called that is known to miss more than it would light, and the run takes 2.82 s. That was rule F of [F8](bugs/bug-F8-deep-and-crowded-cities.md), which had gained nothing under the old transport.
While many wait, a repair also tries no second plan, whose table of 250 to 450 rows the dark would have to carry. Together they took `mass` 9401010 from 5.96 to 4.28 s.

I also deleted the rule for an overdue relay that nothing explains, guessing that it only made up for the words that F63 lost. A test with deaf controllers then failed, and it is back.
