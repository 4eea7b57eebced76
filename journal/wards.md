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

Two details took thought. Radios repair a flood by naming their first missing piece, and a piece for another ward is missing for ever. So the gaps now take turns.
And a whole page leaves out empty rows, so a relay that was given one cannot tell which rows have become empty since an earlier epoch. It answers with whole pages until it can.

## Disasters

`python -m benchmarks.disasters --seed 9400000 --runs 16`, as the mean of each run's longest outage or starvation, in seconds. No run broke a promise.

DISASTERS

## What is left

- All the rows behind a gateway pass through its ward, at one piece a frame. So a change of every row costs time in proportion to the relays for each gateway.
- A flood crosses a dark district at about three frames a hop, because each sender must think before it can use its row.
- A lone relay at the edge of a ward asks the head-end after a reboot, though a neighbour behind it may have the page.
