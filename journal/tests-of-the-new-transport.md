# The unit tests of the new transport

The radio now holds the video, children report what they lack, parents repair with XORs, and viewers get pictures after a delay. Many unit tests described mechanisms that
went with that. This lists what became of each. Their author, a model, did not write the transport. Paths are under `tests/`.

## Removed, and what stands for them

| Removed | Successor, or why it needs none |
|---|---|
| `relay/test_erasure.py`; in `relay/test_stream.py`, codes for many listeners, spare codes, a code's reach, and passing on what is decoded; `mac/test_mac.py`'s coded packet on record | `mac/test_xors.py`. There are no codes over spans, and none is sent ahead of need. |
| `relay/test_stream.py`: asking and resending once, a request that crosses its answer, one packet of a run, a new parent's fetch, the gap of a switch; `relay/test_stale_holes.py`; `mac/test_resends.py`'s tests of video | `mac/test_lacks.py` |
| `relay/test_stream.py`: giving up holes, resuming after an outage, cable and air, a dark relay's keyframe; `mac/test_repairs.py`'s and `mac/test_mac.py`'s runs | `mac/test_handing.py` and `mac/test_buffer.py` |
| `relay/test_stream.py`: dating packets by their arrival | Pictures are dated by when they are due: `stream/test_reassembly.py`. |
| `relay/test_stream.py`: weak links take no slot, and a late backlog is shed; `mac/test_repairs.py`'s hurried repairs and floor; `mac/test_pool.py`'s lags, and its layer without a slot | `mac/test_pool.py`, and the needs in `relay/test_streams.py` |
| `relay/test_stream.py`: which gaps are fetched after a burst, a repair or a rescue, and in a thinned layer | Nothing guesses a gap's cause. Its length decides: `mac/test_buffer.py`. |
| `relay/test_stream.py`: garbled requests and codes | Only radios make them now. `relay/test_relay_fuzz.py` has garbled records and flows, and `mac/test_mac.py` damaged orders. |
| `relay/test_followers.py`, `mac/test_pool.py`'s repeats, `relay/test_asking.py` (F23) | Followers, repeats and the relay's asking are gone. |
| `relay/test_slot_pool.py` | `relay/test_shedding.py` |
| `relay/test_darkness.py` | `relay/test_streams.py`, behind a real radio |
| `stream/test_restraint.py` (F9, F25, F28, F44, F46, F47) | Nothing counts changes or holds a layer back for a minute, so none can be held wrongly. What is left is in `relay/test_shedding.py` and the test of timely layers. **No unit now guards the limit of four changes a minute**: the audits of simulations do. |
| `stream/test_packets.py`: all about hand-over, and the oracle for `served` | `stream/test_reassembly.py`, dated by when pictures are due. One oracle checks `served` against what was handed over, and two check that against what arrived. |
| `stream/test_packets.py`: early offers, a layer called off, and keyframes that wait for a rise or for mending | A picture waits only until it is due, so there is nothing to offer early. One test shows that no upper layer holds the base up. |
| `controller/test_weather.py` | `controller/test_losses.py`. The weather comes from any well-measured links, not from gateways', and a change of loss is no longer announced as trouble. |
| `controller/test_beliefs.py`: weighing a link's ends, and a lossy link as trouble | Each end speaks for one direction. Trouble no longer frees layer changes. |
| `controller/test_improving.py`'s pause after a large table, and `controller/test_controller.py`'s layers that wait for a regular keyframe | Both spared a picture that had only 1 s, and are gone. |

## Kept, but asking less

| Test | Before | Now |
|---|---|---|
| A sudden 40% loss | Known in 0.5 s | Known in 1 s, since reports come 0.6 s apart |
| A link just past the usable loss | 24% | 28%, since a report that rounding can explain counts as usable |
| Rare bursts | One report, over in 3 s | Called down only once, never unusable or clear, and down to 1% in 11 s |
| F47, one long gap | 60 frames are no burst | Any one gap excuses at most 0.3 s of silence, and 70 frames none |
| Links that return with a drizzle's loss | Delay no later failure | Delay it by 0.4 s, like any others |
| Beliefs about loss, and whom it strands | At once | After 4 s, and only if far from the last |
| Loss that keeps a relay dark | Planned for once it is dark | Once it is overdue, or dark behind a link that is not usable |
| Losses that keep being reported | 4 to 6 repairs in 5 s | At most 8 in 15 s, and 3 after the onset |
| F39, links reported down among bursts | Call the rescue unless a relay behind them is lit | Call it, as soon, only if those behind them say that they are dark |
| F26 | No plan with only the base is offered again | None that is as poor as the storm's, which now has spare airtime |
| A repair after a cut | 12 frames | The simulator's charge and 8 frames, which was 12 and is now 16 |
| The very bytes that were sent | Even if two relays use one number | Across layers and across the ring. Two gateways that used one number would send the same bytes, so this rests on `stream/test_packet_numbers.py`. |
| A shard that joins late | The same inboxes | The same, but its first also has all that its radios hold |
| A gap in the video | Wakes the relay | Does not |

The exhaustive models in `wire/` explore and assert just what they did. One passes two new arguments.

Thirteen faults were planted one at a time in the radio, the reassembler, the playout, shedding and losses. Twelve failed a test. A radio that kept its video through a reboot did not,
and now does.

## Faults that the tests found

Each is fixed, and its test failed first.

- The last viewer's leaving in the middle of a hand-over crashed the relay.
- A link that crossed the usable loss was believed only if its loss had also changed 2.5 times. One at 18% could rise to 47% unnoticed, and one that fell from 50% to 22% stayed weak.
- A dark relay behind a link just reported at 50% called the whole city's rescue, unless a review of losses fell in that very frame. One whose link had become good could call for none for 4 s.
- Weather between two steps of rounding never settled, and caused 21 repairs in 15 s.
- Chance in the length of runs was taken for bursts, so that 40% was reported as 28%. A report was not renewed as its sample grew, so a link at 28% was found unusable with 6 seeds of 20; now it is with all.
- Holes that aged out counted as progress, so a starved relay said that it was lit just as its viewers went dark.
- A new head-end's seqs took the places of video that was still to be played.
- A first stop of a layer within 9 s of the launch lasted twice as long as it should.
