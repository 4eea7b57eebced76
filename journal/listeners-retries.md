# A listener's repairs go again unasked

All figures are single simulated runs. Runs of old-town's festival differ by about 0.3 Mbps by chance.

## The problem

A listener asks only in its turn, about six times a second. Video that reaches it late, or behind a short delay, leaves it two or three rounds, and it then loses every upper layer at once.
Only the base layer over a link that loses 30% was [sent again unasked](mending.md).

Now any repair for a listener goes up to three more times once its oldest hole is 0.35 of the delay old, each time ranked later. Repairs that may take only idle slots go lowest layer first. The two went in together.

| Worst-served Mbps | Before | After |
|---|---|---|
| old-town's festival, mean of five real weathers | 3.28 | 3.27 |
| Of two fair ones | 4.91 | 4.94 |
| old-town, 20% singly, and in bursts of 100 ms | 4.56, 3.60 | 4.56, 3.64 |
| old-town-real with `--delay 1` | 2.42 | 3.00 |

So it gains only where time is short.

## Why a quiet night fell below `plan` (F52)

In leipzig one access point lost its top layer for 5 s, which costs 0.4 Mbps. Its parent had a full ladder and no idle slot, and also a listener behind a link that loses 77%. The planner gives no slots for a link that is not even weak,
but the radio mended that base layer before all else. Such repairs now take only idle slots. Where both plans say 6.0 Mbps, leipzig's quiet night then had 6.0 and Ninux's 5.96. Each access point behind a weak link had the base layer 99.2% of the time or more.

## The falls that came with patches and windows

[They](following-harm.md#with-patches-and-windows) were traced in the merged build, and not bisected.

| Fall | What the worst-served access point shows |
|---|---|
| old-town-fair, 5.05 to 4.45 | Its relay resumes 6 s before the end, and plays only about 0.6 s behind. A plan then restores the mended link, whose sender fetches 2 s of layer 5 and so delays all upper layers by 0.7 s. The next worst has 4.85. Not won back. |
| lantern-bay at 20% in 50 ms, 2.46 to 1.80 | It is 35 hops deep. The ladder stays too wide for 5 s, and that backlog takes 10 s to drain. [Probes](bugs/bug-Y4-heavy-bursts.md) and the facts' share of slots together gave 2.38, but a later build 1.86. |
| At 10%, 4.18 to 3.69 | The weather reads 18%, which allows only 4.0 Mbps, and the deepest relay loses three layers for 4 s at the onset. Probes gave 4.14, and a later build 2.88. |

Both cases turn on their first three seconds. In the better runs, bursts that were taken for cuts thinned the ladder by luck, before the weather was known. The retries are not to blame: without them the later build had 1.75 at 20%.
What is missing is a quicker measure of bursts.

The 2.88, and 3.00 with another seed, had one more cause. Reports now come sooner, and about an eighth of the city was short for a moment, which brought the margin for 30 s. It now takes a fifth, which gives 3.54 and 3.78, and the same 1.86 at 20%.

lantern-bay-real refuses raises because it has no airtime for them. Its floor is four layers in seven slots, and a fifth for all would take a slot from those who ask for four.

## Too many plans

Of lantern-bay-fair's 52 plans in a minute, 30 are repairs, and 22 are improvements and searches, mostly for raises. Three failures and their ends explain about a dozen. In a squall some listener is harmed in nearly every second, and each is answered.

A later build made 43. `paths/ration-of-epochs.patch` answers harm only every 2.5 s, bears more drift, and lets improvements wait while epochs come oftener than every 4 s. In one run it made 32 plans, and gave 4.66 Mbps
for 4.47, with 6 layer changes for 12. It delays raises and has not been through the tests, so it is not in use.
