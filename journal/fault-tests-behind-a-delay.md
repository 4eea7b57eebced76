# The fault tests behind a delay

**Problem.** Viewers now see a failure 2.5 s after it happens, or never. About 45 short tests in tests/simulation and tests/head_end failed on the new transport.
More passed for nothing: "kill, wait 3 s, nobody is dark" looked at pictures that were made half a second after the kill, and a run could end before its outage
had reached the viewers. Five expected failures (F15, F24 and F42) passed in that way, though their bugs are unchanged.

## What every story now looks at

tests/simulation/watching.py has the looks. They replaced the old ones in every story, whether it had failed or not.

| Was | Is | Why it is as strict |
|---|---|---|
| `city.dark()`, `city.layers()`, `layers_at` | The lesser of what viewers have and what the radio *holds*: a keyframe and all after it, up to a picture under 1 s old | 1 s was the old fixed delay. Tests that expect darkness still ask the viewers alone |
| `longest_outage_s` under a limit | The longest outage or starvation, excused or not | No buffer hides a starvation. `swarm` and `benchmarks/disasters.py` report it too |
| No outage, darkness, bystander or layer change at all | The same, once the run has gone on for the delay | Viewers have then been shown all that happened |

Lengthening every story by the delay would have been simpler, but says nothing of when video came back, and adds 2.5 s of air to some 300 tests.

## Faults that the tests found in the product

| Fault | Cause | Fix | Figures |
|---|---|---|---|
| After a takeover or a head-end's restart, viewers broke off a second early, and their buffer shrank each time | The next head-end's seqs jump, so its packets landed anywhere in the radios' ring, and on video that was still to be played | A jump of over a second's packets is spliced out of the radios' count (`mac/buffer.py`) | A takeover's outage fell from 1.0 to 0.44 s |
| With the smallest layers even the gateway's viewers fell to the base, 8 times a minute | A packet is dated by its newest picture, so one with several small pictures was handed over too late for the oldest | The packet before it says when it is ripe | No rule is broken |
| After a pause of minutes the city was dark for 6 s | A packet's date has 15 bits. One that was left in the head-end seemed to come from the future, and held up all behind it | No packet is younger than new | Lit within 2 s |
| One faulty relay called five rescues in 15 s | Its packets flowed, so it took longer to say that it was dark than the controller remembered its call | The call is remembered for 3 s more | One rescue |
| A reboot of 60 hops was dark for 3.06 s, where 0.3.0 took 2.87 | Relays filled 0.15 s of buffer first | They fill 0.05 s | With none at all, each of 120 relays broke off again |

Three other cures for the jump were weighed. Handing all video to the relay at once moves 1.4 MB into each of them. Handing it over when the stream falls silent comes too late
far from the gateway. A head-end that chose its first seq to suit the ring would have to learn its predecessor's last, which a reboot of everything forgets.
The splice is a little kind: a radio can ask for the packets on either side of a jump, which real firmware could do only if gateways renumbered the stream.

## Tests that were replaced

No seed or workload changed, except where a row says so.

| Test | Change | Reason |
|---|---|---|
| test_asks: both | A raise is refused after 4.5 s, and not 3. Both run the delay longer | The wait of a raise may include the delay |
| test_dating: the only one | The break's date is compared less the delay | `served` says when a picture is due |
| test_failures: a restarted head-end goes on | Nobody is starved at 3 s, and nobody is dark the delay later | Viewers were just being shown the restart |
| test_failures: a calm sender thinks less | A sender, calm or under loss, thinks less than half as often as one in trouble | Loss wakes no relay now. The limit is the same 25 wakes |
| test_found_by_the_swarm: killed before it notices, and layers that trail | The kill and the look come the delay later | The break does |
| test_heavy_loss: the two of F46 | Five layers are held at the same moment as before, and viewers have them the delay later. The second was an expected failure, which asked for two | The delay |
| test_heavy_loss: F49 | It is a plain test | It passes |
| test_heavy_loss: heavy bursts 20 hops deep | Its seed is a plain test. A second seed is the expected failure, by starvation or outage and no longer by layer changes | Under bursts their count is a target. Six of eight seeds still break promise 4 |
| test_known_breaches: a reboot with 30 hops | It is a plain test | It passes, with an outage of 2.94 s |
| test_known_breaches: F11 | It watches the delay longer | The delay |
| test_long_absences: D5 and T25 | The inbox's new layout. The store of notes is set near 2^47 just before the loss | Video no longer passes through that store |
| test_loss: all that watch layers | They watch the viewers, the delay longer | Under loss a picture may take all of the delay |
| test_loss: loss that outgrows the slots | At 13% everybody must keep all three layers. A new case at 20% holds the senders to two | 13% now fits. At 20% the last leaves dip to the base, so the new case leaves them out |
| test_loss: bad leaves | With no spare slot the others may lose their top layer. A new case with spare slots lets them lose nothing | An access point behind a weak link is owed the base layer before anybody's upper layers |
| test_reboots_stay_local and test_rescue_on_the_air: a faulty relay | The fault is planted in `Reassembler.push` | The old place is gone |
| test_rescue_on_the_air: a relay that returns | It holds video at 0.6 s, and its outage is under 1 s | It then fills 0.3 s of buffer. The next regular keyframe is 1 s away |
| test_rescue_on_the_air: a restarted head-end | All layers are held at 3 s, and viewers have them the delay later | The delay |
| test_rescue_on_the_air: layers back in two seconds | The look comes the delay later | Radios now fetch the layers that the rescue stopped, oldest first, so they hold nothing fresh at 2 s, and no viewer falls below three |
| test_rescue_on_the_air: one unusable link | The far street is watched throughout | Stricter. In one of 12 other runs it lost its top layer for 5 s, as its sender mended that for the weak link |
| test_standby and test_recovery: freezes | They are read the delay later | The delay |
| test_standby: each head-end is lost before its first keyframe | It allows a starvation as long as the flapping, and nothing else. A new expected failure holds that starvation (Y6) | Takeovers every 0.45 s leave no unbroken second. The longest outage is 0.44 s |
| test_switching_under_loss | It watches the delay longer | The delay |
| test_unfed_gateways: it relights with its cable | At 2 s it is lit and holds three layers, and viewers have them the delay later | After a reconnection a relay plays sooner. Its upper layers are late until it has eased back, here for 2.6 s |
| test_without_a_majority: W63 | It runs the delay longer, and expects both an outage and a starvation | The delay, and the new clause |
| test_slow_lines: F27, and the stopgap | Nobody is starved from the same moment as before. In F27 nobody is dark from the delay later | Viewers were just being shown the restart |
