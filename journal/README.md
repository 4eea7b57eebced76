# The journal

Each file here records one design decision: the problem, the options with their numbers, and what failed. `bugs/` has a file for each bug, and `paths/` has the
designs that lost a trade-off, as patches. Files name packages as they were at the time: `testbed` has since become `cluster`, `air`, `faults`, `machines` and `simulation`,
`video` has become `sources`, `encoding` and `stream`, and `record` and `system` have left `model`. [The layout](layout.md) has the later moves.

## The twenty that matter most

| Keeping the promises | Explains |
|---|---|
| [Switching epochs: one epoch everywhere, timed by the head-end](switching-epochs.md) | Why two relays never follow different plans, whatever is lost |
| [Time: copy the best neighbour, and keep an honest bound](clock.md) | How relays with bad clocks keep 83 µs slots |
| [The rescue](rescue.md) | The plan that needs no planner |
| [The size of the trouble](the-size-of-the-trouble.md) | Why the answer to a failure is no larger than the failure |
| [How the store takes back a controller whose disk may be old](store-recovery.md) | Why epochs never go back, even with an old disk |
| [Orders belong to the controllers](orders-in-the-controllers.md) | Who decides on a drain or a new roof |

| Getting the most rate | Explains |
|---|---|
| [Searching for the tree, the slots and the layers](search.md) | How the tree and slots are found |
| [Choosing the ladder, and what the reserve may cost](choosing-the-ladder.md) | Why layers are thinned rather than dropped |
| [One way to mend a packet, behind a delay](mending.md) | Why viewers wait 2.5 s, and what that buys |
| [One answer to a bad link: strain](strain.md) | Why plans follow harm and not loss |
| [Repair in a window](windows.md) | How a repair costs the same in a city of any size |
| [Several feeders for each relay](several-feeders.md) | Trees against network codes |
| [Backhaul: fibre, dishes and tunnels](backhaul.md) | Links that take no slot |

| The video | Explains |
|---|---|
| [One picture size, and an encoder for each layer](layer-structure.md) | How five layers become ordinary VP9 |
| [Signed video](signed-video.md) | What a stolen roof cannot do |

| Running and judging thousands of processes | Explains |
|---|---|
| [The air in districts](districts.md) | How the emulated air is divided |
| [Cheaper relays: fewer wakes, and mypyc](cheaper-relays.md) | How 4,000 Python processes fit on one machine |
| [Where the time goes](where-the-time-goes.md) | What holds each frame up |
| [An audit that follows the record](following-the-record.md) | How every run is checked |
| [An instrument for judging changes](comparing.md) | How a change is told from luck |

## Loss and failures

- [Bridging a switch](bridging-a-switch.md)
- [Bursts, and beliefs that hold still](bursts.md)
- [Lighting up where the frame is crowded](crowded-frames.md)
- [Deaf radios, and feeders that cannot help](deaf-radios.md)
- [Repeating what the next sender does not echo](echoes.md)
- [Lost packets: a sliding-window code, on request and ahead of need](error-repair.md)
- [Inferring failures from neighbours' reports](failure-inference.md)
- [Falling back by one rule](fallback.md)
- [Floods that starve the base layer](floods-that-starve-the-base.md)
- [Plans follow harm, and not drift](following-harm.md)
- [Control that radios forward](forwarding-radios.md)
- [Heavy bursts, and changes that were freed by mistake](heavy-bursts.md)
- [Holding back a layer that keeps breaking](holding-back-a-layer.md)
- [Late video goes lowest layer first](late-layers.md), which is not in use
- [Why restarted relays had only the base layer](lateness-spreads.md)
- [A listener's repairs go again unasked](listeners-retries.md)
- [Many gateways](many-gateways.md)
- [Where the time went in 0.5.0](where-the-time-went-in-0.5.0.md)
- [The inside of a dead district](missing-relays.md)
- [Patching the dark](patching-the-dark.md)
- [Relighting a dark district](relighting.md)
- [Districts that return, and links that flap](returning-districts.md)
- [The way that facts take to a gateway](routing-facts.md)
- [Believing a link's loss slowly](standing-loss.md)
- [Starting a relay over the air](starting-a-relay.md)
- [Starving relays](starving-relays.md)
- [Beliefs that hold still under standing loss](still-beliefs.md)
- [Wards: relays that hold only nearby rows](wards.md)
- [XORs against codes over GF(256)](xors-or-codes.md)

## Planning

- [Aiming shifts](aiming-shifts.md)
- [Proving that a floor is the best](bound.md)
- [Fairness over time](fairness-over-time.md)
- [Keeping what was found](keeping-what-was-found.md)
- [Local repair against a full replan](local-repair.md)
- [Moving the ladder in repairs](moving-ladder.md)
- [One way to fit slots, and one to find standbys](one-way-to-fit-slots.md)
- [Planning for loss](planning-for-loss.md)
- [Pooled slots, and why delay was the limit](pooled-slots.md)
- [Pricing an audience](pricing-an-audience.md)
- [What to hold back for failures](reserve.md)
- [Searching all night](searching-all-night.md)
- [Ordering slots so that packets do not wait](slot-order.md)
- [Sizing slots by loss](slots-for-loss.md)
- [Standby senders, or repair by the controller alone](standby-senders.md)
- [The last tenth of a night's rate](the-last-tenth.md)
- [Tuning the search](tuning-the-search.md)
- [What the worst nights lack](what-the-worst-nights-lack.md)
- [Who pays for a need that passes](who-pays.md)

## The emulator, and speed

- [A cheaper night, and more cores for one](a-cheaper-night.md)
- [What a large city costs its controllers](controllers-of-large-cities.md)
- [A cold wake, a cold district, and a relay's pages](a-cold-wake.md)
- [A relay's memory](a-relays-memory.md)
- [A show that outlives the air's machine](deputy-hubs.md)
- [The first end-to-end version](first-end-to-end.md)
- [4,000 lossy relays on many machines](four-thousand-on-many-machines.md)
- [Going on without a machine, and taking it back](healing.md)
- [A new hub (T85)](hub-takeover.md)
- [Faults, and knowing what really happened](keepers.md)
- [Borders that are two frames late](late-borders.md)
- [Long naps: half the wakes in a crowded city](long-naps.md)
- [Running 900 relay processes in lock-step](lock-step-air.md)
- [Paths that are kept up to date, and a vigil beside the head-end](paths-kept-up-to-date.md)
- [Hiding the round trip](pipelined-air.md)
- [Planning beside the simulation](planning-beside-the-simulation.md)
- [What a relay costs, and how to wake it less](relay-cpu.md)
- [How far the two critical paths are from the machine's limits](roofline.md)
- [A shard once found its port taken](shard-port-taken.md)
- [Weather held the air up](weather-in-the-conductor.md)
- [Two airs, and what a node takes from one to the other](who-runs-the-air.md)

## Head-ends, cables and real roofs

- [Backhaul over UDP](backhaul-over-udp.md)
- [What a backhaul link really carries](backhaul-capacity.md)
- [Lines between machines that lose packets](lines-between-machines.md)
- [Plans that are signed, and packets that cannot be replayed](no-forgery.md)
- [Packets in bytes, one radio by itself, and where the air's time goes](packets-in-bytes.md)
- [A standalone relay without a compiler](relay-without-a-compiler.md)
- [Resending over the cables](resending-over-cables.md)
- [The site configuration, and its seal](site-configuration.md)
- [A restarted head-end that made no picture for 4 to 10 s](slow-head-end-start.md)
- [A standby head-end](standby-head-end.md)
- [Surviving takeovers](surviving-takeovers.md)
- [A standby goes on with the stream](going-on-with-the-stream.md)
- [Upgrades, `apply` and the report on real roofs](upgrades-during-a-show.md)
- [Nodes without the emulator](without-the-emulator.md)

## The operator's tools

- [What to buy or mend](advice.md)
- [Storing what each epoch was for](epoch-reasons.md)
- [Importing: decide, and say so](importing.md)
- ["Live" while it is not](live-while-it-is-not.md)
- [Finding the bad link](lossy-links-on-the-page.md)
- [The morning report](morning-report.md)
- [Real roofs measure their own darkness](measured-darkness.md)
- [Real roofs report running totals](running-totals.md)
- [The operator's page: what it may claim, and how it stays smooth](operator-page.md)
- [A researcher's own scheduler](own-scheduler.md)
- [The page's credential](page-credential.md)
- [The page from beliefs](page-from-beliefs.md)

## Video, sources and viewers

- [100,000 viewers, and two lost machines](a-hundred-thousand-viewers.md)
- [A backup source](backup-source.md)
- [Chains of layers, and touching up](chains.md)
- [Keeping a crowd away from the air](crowds.md)
- [An encoder with little slack](encoder-speed.md)
- [Films on the web, whatever their server does](films-on-the-web.md)
- [HLS for televisions and iPhones](hls.md)
- [Ingest from another machine](ingest.md)
- [How large keyframes are, and when they come](keyframes.md)
- [Notices and captions ride in the base layer](notices-and-captions.md)
- [Players behind a delay](players-behind-a-delay.md)
- [Holding each layer to its slots](rate-control.md)
- [When a relay hands a picture over, and what it then claims](reassembly.md)
- [Recording the show](recording.md)
- [After a repair: replay what was missed, or wait for a keyframe?](replaying-a-break.md)
- [Choosing layers and a decoder in the viewer's page](viewer-page.md)
- [A viewer's port](viewer-ports.md)
- [Serving viewers from inside a relay](viewer-server.md)
- [A viewer at every access point](viewers-everywhere.md)

## The store and orders

- [New roofs in a running cluster](added-roofs.md)
- [Adding roofs, links and gateways while the show runs](growing.md)
- [The lifeboat](lifeboat.md)
- [A mesh that grows while its relays stay installed](revisions.md)
- [Drains, guarantees and `apply`](standing-orders.md)
- [Taking the disk off the store's start](store-syncs.md)
- [How controllers reach etcd, and etcd its peers](store-transport.md)
- [Going on after a power cut: the head-end as the store's witness](store-witness.md)

## Releases and the repository

- [Compiling at a cold start](cold-start.md)
- [The layout of the packages, and their words](layout.md)
- [Recovering the fixes that CI refused](recovering-the-refused-fixes.md)
- [What 0.2.0 gained, and what it cost](release-0.2.0.md)
- [What 0.3.0 gained, and what it cost](release-0.3.0.md)
- [What 0.4.0 gained, and what it cost](release-0.4.0.md)
- [What 0.5.0 gained, and what it cost](release-0.5.0.md)
- [Figures from before 0.5.0](figures-before-0.5.0.md)
- [Parts in place of base classes](parts-in-place-of-base-classes.md)
- [A second container](second-container.md)
- [A shorter manual](shorter-manual.md)
- [Shortening the manual for 0.5.0](shortening-the-manual.md)
- [What the fixes since 7de563e cost](what-the-fixes-cost.md)

## Checks of the system and its judges

- [An hour of faults, on 6ef35f1e](an-hour-of-faults.md)
- [Checking `served` against the air](audit.md)
- [Which failure a loss belongs to](blame.md)
- [Checking growth and lost machines from outside](checking-growth-and-lost-machines-from-outside.md)
- [Checking lossy cities from outside](checking-lossy-cities-from-outside.md)
- [Checking release 0.4.0 from outside](checking-release-0.4.0-from-outside.md)
- [Checking release 0.5.0 from outside](outside-check-of-0.5.0.md)
- [Whole shows](long-shows.md)
- [Checking the judges and fault tests behind a delay](checking-the-judges-behind-a-delay.md)
- [Checking the judges for 0.4.0](checking-the-judges-for-0.4.0.md)
- [Checking the judges for 0.5.0](checking-the-judges-for-0.5.0.md)
- [Checking the changed tests of the speed work](checking-the-changed-tests-of-the-speed-work.md)
- [Checking the judges of backhaul](checking-the-judges-of-backhaul.md)
- [Checking the judges of cables and lines](checking-the-judges-of-cables-and-lines.md)
- [Checking the judges of growth and deputies](checking-the-judges-of-growth-and-deputies.md)
- [Checking the judges of local failures](checking-the-judges-of-local-failures.md)
- [Checking the judges of orders and shares](checking-the-judges-of-orders-and-shares.md)
- [Checking the judges of unjudged time](checking-the-judges-of-unjudged-time.md)
- [Checking 7de563e..f061c24c for kinder judges](checking-the-kinder-judges.md)
- [Checking the last repairs of the judges](checking-the-last-repairs-of-the-judges.md)
- [Checking the public features and upgrades](checking-the-public-features-and-upgrades.md)
- [Checking the tests that went with the old transport](checking-the-removed-tests.md)
- [Judging darkness where viewers are served](darkness-at-the-server.md)
- [A record that survives its run](durable-record.md)
- [The fault tests behind a delay](fault-tests-behind-a-delay.md)
- [The alerts' test once saw no majority beside a dead shard](flaky-alerts-during-a-founding.md)
- [Judging backhaul](judging-backhaul.md)
- [Judging a run that has a playout delay](judging-the-delay.md)
- [Judging the rescue from outside](judging-the-rescue.md)
- [Long pauses and cuts, in the swarm and in a model](long-absences.md)
- [The tests on real processes, behind a playout delay](process-tests-behind-a-delay.md)
- [Making the tests quick](quick-tests.md)
- [The record's size](record.md)
- [Whether the judges had grown kinder](reviewing-the-judges.md)
- [What the simulator charges](simulator-costs.md)
- [Sparing the audit its searches of the city](sparing-the-audit-its-searches.md)
- [What the swarm found](swarm.md)
- [The unit tests of the new transport](tests-of-the-new-transport.md)
