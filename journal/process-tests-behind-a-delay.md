# The tests on real processes, behind a playout delay

**Problem.** Viewers now get each picture 2.5 s after it left the encoder, and the last 1.2 s of an interrupted run are not counted.
A test that waited 1.5 s after its last fault and then had the run audited still passed, but its count ended 2.2 s before the fault reached any viewer.
Starvation was still judged there. What relays hand over, which is what those tests were written to see, was not.

**Options.** Running these tests with `--delay 0.5` would have kept them short, but would not test what users run. Waiting in every `stop()` would have cost
2.5 s in tests that have no fault. So `Run.let_viewers_see(frames)` waits for the run's delay and then for the frames that the test always waited for.
It is used only after a test's last fault. The times between faults, the limits and the seeds are as they were.

## Each test that was changed

| Test | Change | Reason |
|---|---|---|
| cluster/test_machines: `machines_are_lost_and_replaced`, `a_frozen_machine`, `starts_without_a_machine` | The last wait is the delay and 450 frames. | The delay. |
| The same file: `every_picture_that_was_sent`, `malformed_messages` | The delay and 150, and the delay and 250. | The delay. |
| faults/test_outside: `kills_and_stops_from_outside`, `goes_on_without_a_shard`, `a_keeper_that_is_killed` | The delay and 450. | The delay. |
| The same file: `a_keeper_that_alone_is_stopped` | The delay and 200. | The delay. |
| faults/test_ailments: `a_misconfigured_relay` | The delay and 150. | The delay. |
| cluster/test_standby: both tests on processes | After the last fault they wait for the delay, and then again until nobody is dark. | `settled` now returns as soon as there is a successor, since viewers still play their buffers. |
| cluster/test_scenarios: `come_back_from_every_fault` | The scenario lasts 12 s and the delay. | Its last events are at 8 s, so an outage of over 3 s no longer fitted in. |
| air/test_rejoining: `a_new_recorder_goes_on` | It no longer demands that a far shard's air be held back for 1 s. It demands that every air plays the same bytes in each frame. | Far shards now get whole batches. The wait existed because they did not. |
| The same test, and `the_recorder_of_another_run` | After the halt they give the recorder 100 turns of the event loop before they read its marks. | An older race in the test: the recorder hangs up before it saves. On a busy machine the unchanged test lost it. |

A first form of `come_back_from_every_fault` also demanded a starvation of at least 1 s, since the head-end is away for that long. That was wrong, and was taken out:
nobody is reachable without a head-end, so the figure was 0.55 s.

In one run of these tests the longest outage behind a relay's or a head-end's fault was 1.0 s, and the longest starvation 0.7 s, against the limit of 3 s.

## What the new tests of `--delay` found

A machine of relays took the delay from its own copy of `cluster.json`, while the radios and the record took it from the air's. With a stale copy the relays played
at 2.5 s in a run of 1.5 s, and the audit found promise 3 broken. Refusing such a machine would have cost its district the show. The conductor now tells each keeper the delay when it welcomes it.

## Left as it was

An interrupt lets the air run on only if viewers have been dark for 3 s ([W74](bugs/bug-W74-interrupt-trims-a-breach.md)). The conductor does not know of starvation, so one that passes
3 s only in the last 1.2 s is not in the counted span. The page never calls it a breach either.
