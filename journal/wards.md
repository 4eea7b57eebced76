# Wards: relays that hold only nearby rows

## The problem

Every relay held every row, every chunk was flooded everywhere, and every feed carried the whole table. I traced the simulated launch of metro, which has 9,000 relays and 8 gateways (2f27894).
At 1.3 s, 6,005 relays knew the time, and only 3,343 had the table. The last had it at 3.4 s. A rescue began at 2.8 s, and the simulation took 9.0 GB.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A relay holds only its own row and its neighbours' | Any two neighbours that reboot together need a round trip to the head-end. |
| Each relay splits a bundle among its children | It costs two frames of thinking at each hop, and follows a tree just when the tree is broken. |
| Radios learn which wards lie behind them, from the facts that they pass up | That is lost in a reboot and stale after a failure, which is when tables matter. |
| A relay holds all the rows behind it | Those near a gateway hold everything, and a detour still needs a second mechanism. |
| Wards are squares on the map | They need no history, but where links are long and interference is short each relay would be a ward. |
| **Wards by links; a flood names the wards that may pass it on** | Kept. A radio needs only its own ward, which is installed. |

A page includes the ward's rim, so a relay needs just one. That repeats 19 to 31% of the rows in the synthetic cities. Short tables still go everywhere, since every ward must hear that its rows have not changed, and a
failure is when the planned paths are wrong. The size of 400 was not tuned.

## What each step gained

| Step | Result |
|---|---|
| Wards (6a1c64a) | metro: every relay has its page at 2.0 s, with no rescue, in 2.7 GB. |
| A gateway that has booted asks at its first feed, and gets the wards behind it too (in 6a1c64a) | In 16 blips the rescues had gone from 9 to 15, since each ward had to ask in turn. Now 10. |
| A row has its parent as a place among the neighbours, and no list for a single slot | A row of the base layer takes 4 bytes, not 8. |
| A flood also has the changes of the last few epochs, while that makes it at most half as long again | A dark district, which is one to three epochs behind, can use it without asking. Not measured alone. |

At first I counted that half in chunks, so a repair of a few bytes could grow to a whole packet. That takes a slot from video for each copy. In a crowded frame under 15% loss (swarm seed 5100014) the starvation
went from 6.1 to 7.5 s. It is now counted in bytes. That gave 6.0 s, but the run passed its ceiling again once other work was merged (89210c3), so this was not its whole cause.

Two details took thought. Radios repair a flood by naming their first missing piece, and a piece for another ward is missing for ever. So the gaps now take turns.
And a whole page leaves out empty rows, so a relay that was given one cannot tell which rows have become empty since an earlier epoch. It answers with whole pages until it can.

## Disasters

`python -m benchmarks.disasters --seed 9400000 --runs 16`, as the mean of each run's longest outage or starvation, in seconds. No run broke a promise.

| Version | Reboot | Blip | Loss | Mass | All 64: mean, median, longest | Rescues |
|---|---|---|---|---|---|---|
| Before (2f27894) | 1.36 | 0.95 | 1.07 | 0.93 | 1.08, 1.05, 1.88 | 63 |
| Wards | 1.37 | 0.97 | 1.16 against 1.01, in the ten that were run | 0.99 | | |
| Also short rows, floods that reach back, and [one wake a cycle](cheaper-relays.md) | 1.37 | 1.00 | 0.97 | 0.96 | 1.07, 1.10, 1.87 | 61 |
| The same, reaching back by bytes | 1.36 | 1.00 | 1.09 | 1.02 | 1.12, 1.15, 1.87 | 62 |

The aim was no worse, and the last line misses that by 0.04 s in the mean. The last two lines also have the air's districts and other work, so they do not show what these steps gain alone. Single runs move by up to 0.8 s either way. I traced three that got worse along the way.
In two, all had their pages within 0.7 s and then waited for a keyframe. The third was a city of one ward.

## A change of every row still grows with the city

I expected a gateway to carry only its own thousand relays' rows. But `python -m benchmarks.tables` gives 14 frames at 1,000 relays, 39 at 4,000 and 51 at 10,000, with a gateway for each thousand. Corridors follow the plans' trees,
which need not keep to the nearest gateway. In metropolis-4k all 51 pieces of such a table went through one ward.

The switch waits a frame for each piece, as a sender with one slot needs. I tried counting on half of each sender's slots along the running tree instead (paths/switch-by-slots.patch). That gave 43 frames for 51, with
every page in time, which is too little for its code. Sending the nearer wards' pieces first, or planning trees that keep to their gateway, may do better. Neither was tried.

## What is left

- A flood crosses a dark district at about three frames a hop, because each sender must think before it can use its row.
- A lone relay at the edge of a ward asks the head-end after a reboot, though a neighbour behind it may have the page.

## The rules in 0.5.0

A city is divided into fixed *wards* of up to 400 relays. A relay holds only the rows of its ward and that ward's neighbours, so it holds no more in a large city than in a small one.

A short list of changed rows is flooded everywhere, and a long one only toward the wards that need it. Only the head-end can sign rows, so a relay keeps the last 16 kB as they came. One that lacks rows asks a neighbour, which asks the head-end if it has kept too few, as a gateway does.
A row that is lost or late costs only time, since a relay without its row sends no video.
