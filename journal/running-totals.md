# Real roofs report running totals

**Problem.** Without the emulator, the page filled in a `World` that has no value for "unknown". The plan stood for what was served, and a stale belief for a fact. Its one real measure, [a spell of darkness](measured-darkness.md), was an event, sent by a channel that keeps only the last value. Model testers showed twelve wrong answers from that (W2024, W2026 to W2029).

**Decision.** Each real roof gives an *account*: its layers now, its feeder, and running totals of its darkness and of its layers over time. It keeps the totals in its mark, and all the time since it last did so counts as dark. The page subtracts. Beliefs only say why a roof is silent. They make it *not known*, or dark where they leave no doubt, until its next account settles that time.

Gone are `spells.py`, `_layers_heard`, `_follow_signs` and `_follow_spells`. Controllers still pass `SpellFact` and the thin lines on to [a page of 0.5.0](bugs/bug-W2560-an-old-page-lacked-the-roofs-measures.md).

| Question | Options | Choice |
|---|---|---|
| Which totals? | A fact has six bytes. One for each number of layers needs a subject each, and the page would have to join facts of different dates. | One fact with two totals, darkness and layer-time. A fall whose accounts were lost is found, but is priced at the mean rate of a layer. |
| Count lit time, or dark? | Lit time is rounded afresh in each account, so a calm roof would show ±0.1 s of darkness. | Dark. It stands still while nothing happens. |
| How is a lost disk told? | A number for each life costs bits, and can repeat. | A roof with no totals counts from frame 0. That is more than can have passed, so the page keeps what it had counted. |
| How often? | Every 10 s is too slow for a village, and adds 400 facts a second in 4,000 relays. A roof does not know the city's size. | By its own number: each second up to the 20th, each 30 s from the 600th. Changes are told within a tenth of that. |
| Under the emulator too? | One code for both, but every simulated and emulated run would pay for what its record already has. | No. `page` beside the emulator asks the viewer servers, as in format 1. Both go through the same tallies. |
| Who judges links when the page hears no leader? | Judging only when a page asks would let an observer change a node. | Every follower that hears a gateway, four times a second. |

## What it costs on the air

Simulated relays were given accounts as real roofs have them, in a town of 900 for 40 s. Each row is one run, of seed 71, so the rates differ mostly by luck.

| Scenario | Accounts | Other facts | Accounts' facts | Asks' age, median and 99% | Worst served | Longest starvation |
|---|---|---|---|---|---|---|
| Festival | Off | 14,887 | 0 | 0.11, 5.75 s | 5.37 Mbps | 1.19 s |
| Festival | On | 13,371 | 4,108 | 0.10, 3.94 s | 5.46 Mbps | 1.19 s |
| Storm | Off | 17,710 | 0 | 0.09, 1.65 s | 4.60 Mbps | 1.65 s |
| Storm | On | 17,726 | 5,378 | 0.09, 1.44 s | 4.47 Mbps | 1.91 s |

So they add 30% to the facts, at the lowest rank. Control turns took 3.3% of the slots in all four. A city of 4,000 was not run; by the rule above it gives about 200 accounts a second.

## How true it is

In the outside checker's `chance` story, on three saturated cores, viewers had 55 outages of 101.2 access-point seconds in all. The page counted 108.9, and left 0.8 as not known.

## What failed on the way

- A silent gateway was first *not known* for as long as a head-end still had a connection to it. A frozen or unplugged one keeps that for seconds, and 11 of 115 readings were late. Reports go round a broken line, so it is enough that the controller has the head-end.
- A roof with video was left out of the lowest rate while its link was thought too lossy. A probe of a policed link does that for 3 s.

## Left as it is

- Darkness that the page counts while it waits can be taken back, so `dark_ap_s` can fall. The counters in `/metrics` do not.
- A power cut loses up to 0.5 s of the totals, which then counts as dark.
- Spells between two accounts that reach the page count as one in "longest".
- A page that starts cannot date what it finds, since no commit holds its time. It says so.
- In format 1 the page does not know layers, nor whether a roof that is due a site file serves an added access point.
