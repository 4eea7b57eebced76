# The journal

Each file here records one design decision: the problem, the options with their numbers, and what failed. `bugs/` has a file for each bug, and `paths/` has the
designs that lost a trade-off, as patches. Files name packages as they were at the time: `testbed` has since become `cluster`, `air`, `faults`, `machines` and `simulation`,
`video` has become `sources`, `encoding` and `stream`, and `record` and `system` have left `model`. [The layout](layout.md) has the later moves.

- [What to buy or mend](advice.md)
- [Recovering the fixes that CI refused](recovering-the-refused-fixes.md)
- [A cheaper night, and more cores for one](a-cheaper-night.md)
- [Aiming shifts](aiming-shifts.md)
- [Checking `served` against the air](audit.md)
- [Backhaul over UDP](backhaul-over-udp.md)
- [A backup source](backup-source.md)
- [Checking the judges of backhaul](checking-the-judges-of-backhaul.md)
- [Films on the web, whatever their server does](films-on-the-web.md)
- [Which failure a loss belongs to](blame.md)
- [Proving that a floor is the best](bound.md)
- [Bridging a switch](bridging-a-switch.md)
- [Bursts, and beliefs that hold still](bursts.md)
- [Chains of layers, and touching up](chains.md)
- [Cheaper relays: fewer wakes, and mypyc](cheaper-relays.md)
- [An audit that follows the record](following-the-record.md)
- [Judging backhaul](judging-backhaul.md)
- [Keeping what was found](keeping-what-was-found.md)
- [The layout of the packages, and their words](layout.md)
- [Pricing an audience](pricing-an-audience.md)
- [Several feeders for each relay](several-feeders.md)
- [One answer to a bad link: strain](strain.md)
- [The size of the trouble](the-size-of-the-trouble.md)
- [Tuning the search](tuning-the-search.md)
- [Weather held the air up](weather-in-the-conductor.md)
- [Compiling at a cold start](cold-start.md)
- [Checking growth and lost machines from outside](checking-growth-and-lost-machines-from-outside.md)
- [Checking lossy cities from outside](checking-lossy-cities-from-outside.md)
- [Checking release 0.4.0 from outside](checking-release-0.4.0-from-outside.md)
- [Checking the judges and fault tests behind a delay](checking-the-judges-behind-a-delay.md)
- [Checking the judges for 0.4.0](checking-the-judges-for-0.4.0.md)
- [Checking the judges of growth and deputies](checking-the-judges-of-growth-and-deputies.md)
- [Checking the judges of local failures](checking-the-judges-of-local-failures.md)
- [Checking 7de563e..f061c24c for kinder judges](checking-the-kinder-judges.md)
- [Choosing the ladder, and what the reserve may cost](choosing-the-ladder.md)
- [Time: copy the best neighbour, and keep an honest bound](clock.md)
- [Lighting up where the frame is crowded](crowded-frames.md)
- [Keeping a crowd away from the air](crowds.md)
- [A viewer at every access point](viewers-everywhere.md)
- [Judging darkness where viewers are served](darkness-at-the-server.md)
- [The air in districts](districts.md)
- [A record that survives its run](durable-record.md)
- [Repeating what the next sender does not echo](echoes.md)
- [An encoder with little slack](encoder-speed.md)
- [Lost packets: a sliding-window code, on request and ahead of need](error-repair.md)
- [Inferring failures from neighbours' reports](failure-inference.md)
- [Fairness over time](fairness-over-time.md)
- [Falling back by one rule](fallback.md)
- [The fault tests behind a delay](fault-tests-behind-a-delay.md)
- [The first end-to-end version](first-end-to-end.md)
- [The alerts' test once saw no majority beside a dead shard](flaky-alerts-during-a-founding.md)
- [Control that radios forward](forwarding-radios.md)
- [Going on without a machine, and taking it back](healing.md)
- [Heavy bursts, and changes that were freed by mistake](heavy-bursts.md)
- [HLS for televisions and iPhones](hls.md)
- [Holding back a layer that keeps breaking](holding-back-a-layer.md)
- [A new hub](hub-takeover.md)
- [A show that outlives the air's machine](deputy-hubs.md)
- [Where the time goes](where-the-time-goes.md)
- [Two airs, and what a node takes from one to the other](who-runs-the-air.md)
- [Importing: decide, and say so](importing.md)
- [Ingest from another machine](ingest.md)
- [Judging a run that has a playout delay](judging-the-delay.md)
- [Judging the rescue from outside](judging-the-rescue.md)
- [Faults, and knowing what really happened](keepers.md)
- [How large keyframes are, and when they come](keyframes.md)
- [One picture size, and an encoder for each layer](layer-structure.md)
- [The lifeboat](lifeboat.md)
- [Lines between machines that lose packets](lines-between-machines.md)
- [The page from beliefs](page-from-beliefs.md)
- [Players behind a delay](players-behind-a-delay.md)
- [Resending over the cables](resending-over-cables.md)
- ["Live" while it is not](live-while-it-is-not.md)
- [Local repair against a full replan](local-repair.md)
- [Running 900 relay processes in lock-step](lock-step-air.md)
- [Long pauses and cuts, in the swarm and in a model](long-absences.md)
- [Finding the bad link](lossy-links-on-the-page.md)
- [One way to mend a packet, behind a delay](mending.md)
- [The morning report](morning-report.md)
- [Moving the ladder in repairs](moving-ladder.md)
- [One way to fit slots, and one to find standbys](one-way-to-fit-slots.md)
- [The operator's page: what it may claim, and how it stays smooth](operator-page.md)
- [A researcher's own scheduler](own-scheduler.md)
- [Packets in bytes, one radio by itself, and where the air's time goes](packets-in-bytes.md)
- [The page's credential](page-credential.md)
- [Hiding the round trip](pipelined-air.md)
- [Planning for loss](planning-for-loss.md)
- [Plans that are signed, and packets that cannot be replayed](no-forgery.md)
- [Pooled slots, and why delay was the limit](pooled-slots.md)
- [The tests on real processes, behind a playout delay](process-tests-behind-a-delay.md)
- [Holding each layer to its slots](rate-control.md)
- [When a relay hands a picture over, and what it then claims](reassembly.md)
- [The record's size](record.md)
- [Recording the show](recording.md)
- [What a relay costs, and how to wake it less](relay-cpu.md)
- [What 0.2.0 gained, and what it cost](release-0.2.0.md)
- [What 0.3.0 gained, and what it cost](release-0.3.0.md)
- [What 0.4.0 gained, and what it cost](release-0.4.0.md)
- [Relighting a dark district](relighting.md)
- [The way that facts take to a gateway](routing-facts.md)
- [100,000 viewers, and two lost machines](a-hundred-thousand-viewers.md)
- [After a repair: replay what was missed, or wait for a keyframe?](replaying-a-break.md)
- [The rescue](rescue.md)
- [Patching the dark](patching-the-dark.md)
- [Districts that return, and links that flap](returning-districts.md)
- [Why restarted relays had only the base layer](lateness-spreads.md)
- [What to hold back for failures](reserve.md)
- [Whether the judges had grown kinder](reviewing-the-judges.md)
- [A mesh that grows while its relays stay installed](revisions.md)
- [Adding roofs, links and gateways while the show runs](growing.md)
- [How far the two critical paths are from the machine's limits](roofline.md)
- [Searching for the tree, the slots and the layers](search.md)
- [Searching all night](searching-all-night.md)
- [A second container](second-container.md)
- [A shard once found its port taken](shard-port-taken.md)
- [A shorter manual](shorter-manual.md)
- [What the simulator charges](simulator-costs.md)
- [The site configuration, and its seal](site-configuration.md)
- [Ordering slots so that packets do not wait](slot-order.md)
- [Sizing slots by loss](slots-for-loss.md)
- [A restarted head-end that made no picture for 4 to 10 s](slow-head-end-start.md)
- [A standby head-end](standby-head-end.md)
- [Standby senders, or repair by the controller alone](standby-senders.md)
- [Believing a link's loss slowly](standing-loss.md)
- [Plans follow harm, and not drift](following-harm.md)
- [A listener's repairs go again unasked](listeners-retries.md)
- [Late video goes lowest layer first](late-layers.md), which is not in use
- [Drains, guarantees and `apply`](standing-orders.md)
- [New roofs in a running cluster, and room for them](added-roofs.md)
- [Starting a relay over the air](starting-a-relay.md)
- [Beliefs that hold still under standing loss](still-beliefs.md)
- [How the store takes back a controller whose disk may be old](store-recovery.md)
- [Taking the disk off the store's start](store-syncs.md)
- [How controllers reach etcd, and etcd its peers](store-transport.md)
- [Going on after a power cut: the head-end as the store's witness](store-witness.md)
- [Surviving takeovers](surviving-takeovers.md)
- [What the swarm found](swarm.md)
- [Switching epochs: one epoch everywhere, timed by the head-end](switching-epochs.md)
- [The unit tests of the new transport](tests-of-the-new-transport.md)
- [The last tenth of a night's rate](the-last-tenth.md)
- [Choosing layers and a decoder in the viewer's page](viewer-page.md)
- [A viewer's port](viewer-ports.md)
- [Serving viewers from inside a relay](viewer-server.md)
- [XORs against codes over GF(256)](xors-or-codes.md)
- [Wards: relays that hold only nearby rows](wards.md)
- [Repair in a window](windows.md)
- [Nodes without the emulator](without-the-emulator.md)
- [An hour of faults, on 6ef35f1e](an-hour-of-faults.md)
- [Backhaul: fibre, dishes and tunnels](backhaul.md)
- [Checking the judges of cables and lines](checking-the-judges-of-cables-and-lines.md)
- [Checking the judges of orders and shares](checking-the-judges-of-orders-and-shares.md)
- [Checking the judges of unjudged time](checking-the-judges-of-unjudged-time.md)
- [Checking the last repairs of the judges](checking-the-last-repairs-of-the-judges.md)
- [Checking the tests that went with the old transport](checking-the-removed-tests.md)
- [An instrument for judging changes](comparing.md)
- [Deaf radios, and feeders that cannot help](deaf-radios.md)
- [Storing what each epoch was for](epoch-reasons.md)
- [Orders belong to the controllers](orders-in-the-controllers.md)
- [Paths that are kept up to date, and a vigil beside the head-end](paths-kept-up-to-date.md)
- [Planning beside the simulation](planning-beside-the-simulation.md)
- [Making the tests quick](quick-tests.md)
- [Sparing the audit its searches of the city](sparing-the-audit-its-searches.md)
- [What the fixes since 7de563e cost](what-the-fixes-cost.md)
