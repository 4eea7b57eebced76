# Backhaul: fibre, dishes and tunnels

Real meshes join their hubs off the shared channel. NYC Mesh has 72 such links, and without them its map names the wrong weakness (bugs/bug-W1002).
Files and plans know them now. Video does not cross them; the second half of this file is the design for that, which has not been built or tried.

## Planning

The searches rest on one rule: a relay hears what any neighbour sends, and links join both ways. The annealer's invariant, the dominators and the windows all need that symmetry.
Backhaul breaks it twice. A relay can pass the stream on without sending on the air, and each link has a capacity of its own.

| Option | Verdict |
|---|---|
| Teach each compiled search a second kind of edge | Not built. It touches some 20 compiled loops, slows meshes that have no backhaul, and dominators would need a directed algorithm. |
| Make a gateway of whatever backhaul reaches | Exact only for wide links that start at a gateway. It cannot weigh a thin link, or one that the air feeds. The bound uses it, where too much is safe. |
| **Redraw backhaul as relays that interfere with nobody** | Chosen: `planner/backhaul/`. No compiled loop changed, and a mesh with none never enters it. |

A relay with both kinds of link gets a *port*, and a thin link a *throttle* that has only the slots which the link can carry. So the max-min search, guarantees, standbys, drains and the rescue work unchanged.
On the way back only the air's slots are kept, and what each link carries is worked out afresh. That is why a mistake in the redrawing can cost a rate, but cannot break a rule.

### Taps

A port hears its relay only if that sends, so a relay that passes the stream from the air to a dish would hold 15 slots for nothing. A *tap* links the port to the relay's own feeder.
It is real in one direction, and the search does not know that. Figures are the lowest rate in Mbps after 200 steps, for two random choices of roofs each.

| Mesh | No backhaul | A tap at every port that a greedy tree feeds by air | Only taps that cannot be reversed, then local steps with all |
|---|---|---|---|
| Lantern Bay, 5 dishes between roofs | 5.2 | 4.4, 5.2 | 5.2, 5.2 |
| Tight, 5 dishes between roofs | 4.0 | 3.2, 4.0 | 4.0, 4.0 |
| Tight, 10 thin dishes from the gateway | 4.0 | 3.2, 4.0 | 4.0, 4.0 |
| Real links, 5 dishes between roofs | 3.2 | 3.2, 2.8 | 3.2, 3.2 |
| Real links, 10 thin dishes from the gateway | 3.2 | 2.8, 3.2 | 3.2, 2.8 |

The wrong guess was that a reversed tap is rare and cheap to repair. It was in 5% of small random meshes, but in most of these, and the repair thinned the ladder. A link that was added then lowered the rate.
One case is still a slot short, with no reversed tap; the cause was not found. Repairs use every tap, and close one that they reverse.

The local steps include 30 of search. On 159 small meshes with short frames that raised three lowest rates (one from 3.6 to 6) for 16% more time. Planning afresh as well gained nothing more, for 63%.

Ten random dishes raise no rate in Lantern Bay, and neither do ten gateways on the same roofs. Its limit is one crowded place.

### Thin links

The search alone found the right lowest rate, but left upper layers thin for the sake of throttles that nobody needed. In one mesh its mean was 3.59 Mbps where the best plan has 4.39.
Now a way is chosen by its layers and then by its thinnest link, links outside the tree carry only the base, and local steps widen the rest.
On six meshes of 200 relays, all backhaul, with links of 2 to 100 Mbps that lose 5%, the lowest and the mean rate equal those of the best of all 96 ladders.

Max-min is harsh here. Those best plans have means of 3.2 to 4.4 Mbps, where each roof's own path allows 5.6 to 6, because the ladder is city-wide. One roof behind a 5 Mbps link thins layer 5 for all.
That is the stated rule, so it stays. `--whole-layers` gives each roof what its path allows.

### Checks

Random meshes of 3 to 40 relays were planned, and repaired under deaths, cuts, losses and drains. A second checker that shares no code with the planner judged every plan, and none ever broke a rule.
Earlier rounds found other faults: a rescue whose tree led through a link too thin for the base layer, a repair that was dropped while a relay hung on a weak link, and steps that moved slots for ever.
After those were mended, 600 new meshes and 2,400 repairs left no reachable relay dark, and every improvement came to an end.
NYC Mesh with only its real gateways gets 2 Mbps, as it does with 26 invented ones; the bound rules out 2.4 on the air.
Without backhaul, 22 simulated runs gave the same records, and three cities the same plans, in times within the machine's noise.

### Left as it is

- Standbys count a relay and its port as two failures, and a tap as a way back. So the reserve may be thinner than it seems beside a hub.
- A port has one frame's slots, so backhaul is never planned for more than that.
- Each call redraws the plan in Python. That took 0.7 s for 10,000 relays with 28,000 backhaul links, under a profiler.

## Until video crosses

| Option | Verdict |
|---|---|
| Refuse to run a mesh that has backhaul | Every imported map that ran before would stop. |
| Keep `backhaul` in the record's mesh | Access points would be reachable through links that carry nothing, so runs would rightly fail their audit. |
| **Leave it out where a file is loaded, and say so** | Chosen: `model/stand_ins.py`. `install` refuses any mesh that has slipped past. |

A plan is made for the mesh as built, and then its stand-ins lose their parents. That is valid for the file as well, since a gateway has every layer.

## Design for carrying video

The same packet, header, notes and mending cross a backhaul link. What differs is when a packet may leave, who hears it, and what its arrival says about time.
Build it in this order. Each part can land alone, since nothing reaches it until the last.

### 1. Naming a link

Two relays may have both kinds, and nearly everything names a link by its far end: `feeders`, `next_hop`, a note's addressee, `HEARD`, `Neighbours._places`, and the controller's sets of pairs.

- On the air side of the seam, give a backhaul neighbour the number `far | 0x8000`. Relay numbers are below 32,000, so the bit is free in every 16-bit field, and clear of `NOBODY` and `EVERYONE`.
  A packet's own header and addressee have 15 bits. They need no flag, since the hearer knows which outlet the packet came by.
- `model/lineage.py`: `neighbours_by_age` lists them after the founders' links. Link reports, `pack_row`'s parent and `SiteConfig.rescuers` go by that list, so they need no new format.
- In the controller keep one set of down links, with a backhaul link as `(higher, lower)`, just as `cables.cable` writes a cable as a pair. Split it into `down_links` and `down_backhaul` where `Conditions` is made, in `beliefs.py`.
- `model/world.py`, `actions.py` and `resolving.py` get cut and loss sets for backhaul, and pass `down_backhaul` to `Mesh.hops`. The scenario's field is parsed already. A `loss` with no list must still mean the air alone.
- `Revision` gets `backhaul`, and `Alteration` retired and changed ones. They add no interference, so `planner/room.py` never refuses one, but a relay's first backhaul makes it a timekeeper. Treat that as `Recabling` treats a new cable.

### 2. The radio (`mac/`)

An *outlet* is the air or one backhaul link. Holding (`has`), hearing, `lacks.hear_lacks` and `children` are by relay or by link already, and stay as they are.
Sending is by relay, because one broadcast serves all. These must become by outlet, as further rows of the same arrays:

| File | By outlet |
|---|---|
| `state.py` | `unsent`; a track's `next`, `waiting`, `skipped`, `top_sent_frame`, `said_frame` and `said_to`; `queues`; `repairs`; and in `RADIO`, `layers`, `packets`, `stamp_unsent`, `stamp_just_sent`, `sent_frame`, `yielded`, `piece_frame`, `last_slots` and the repair list's fields |
| `buffer.py` | `take` marks a packet unsent in every outlet that sends its layer, but not in the backhaul link that it came by. `next_unsent`, `mark_sent` and `drop_unsent` take an outlet. |
| `pool.py` | `choose` lists only that outlet's children. With one child there is never an XOR. `found < slot_count` caps repairs by the outlet's packets a frame, and `SILENT_CYCLES` by frames. |
| `sending.py` | `fill_packet` takes an outlet. `packet["layer"]` is 0 in a turn, and otherwise allows video, so a backhaul packet passes 1 while it has a lease and else 0. The shares in `_notes_need_the_slot` use the outlet's packets a frame for `slot_count`. |
| `lacks.py`, `facts.py` | A LACKS, fact or ACK goes only by the outlet of its addressee. `hear_ack` matches a packet's count, and `link_loss` counts gaps in it, so each outlet needs its own count. |
| `floods.py`, `orders.py` | `push_flood` and a note for `EVERYONE` queue in every outlet. An order gains a short list of outlets after its slots: place, layers, bytes a frame. `_is_sound` checks it. |
| `inboxes.py` | `tally` counts a backhaul packet for loss and liveness, but never offers it as the `READING`. |

A backhaul outlet is filled once a frame, from a bucket of bytes, until `fill_packet` returns 0. It already sends once in every frame if only a header, which is the heartbeat: 40 bytes, or 0.032 Mbps, within the 0.1 that plans allow.
That makes every end a sender that promises, so a cut is noticed in 4 frames plus the delay.

Three constants assume that an answer comes within a frame. `lacks._has_just_sent` looks back two slots, so over a delay a packet would be resent once for each LACKS on its way. It must look back a round trip, by the frame in which each place was last sent.
`facts.FIRST_WAIT_FRAMES` and `shunning.DEAF_FRAMES` must add the round trip too. `_keep_readers` takes a frame's number from 12 bits, which is enough for the 2 s that a mesh file allows.

### 3. The air (`air/`)

- `channel.py`: a second table of edges, with the delay in frames and the bytes a frame. `set_cut`, `set_loss`, `carry_over` and `CHANGING` cover both.
- `physics.py`: after `play`, a loop fills each outlet. What passes `mbps` is dropped there, by the air and not by the radio, so that a link which is thinner than its file says can be tested. `_is_lost` gives the draw; salt it with the packet's count, since a frame has several.
- `district.py`: a packet waits in a delay line at the hearer's district, and is handed to `hear` as frame f + 1 + delay begins. Keep the line as the bytes of `borders.write_packets`, since a note's address lapses after 1 s.
  A link between districts then uses the same border message, and `_heard_in` must include those districts. Videos are places, and `_hear_video` already drops one that has been reused. The line belongs in `state()`, `restore` and `succeed`, or a takeover would change the record.
- A hearer gets a packet only if both ends were live and the link uncut when it was sent, and the hearer has not rebooted since. `FRAMES_KEPT` is 3, so decide the first at the sender.
- `clocks.py`: a relay with both kinds is exact, like a gateway. One with only backhaul keeps its free clock.
- `record/tables.py` gets `backhaul`, which is written only if the mesh has any, so other records stay the same. `Played` and the recorder carry its rows.

Districts are cut by position, and `list_slots` skips an order whose start is half a frame out. A relay with only backhaul has no slots, so its outlets must not depend on that test.

### 4. The relay (`relay/`, `wire/`)

- `config.py`: its backhaul links, with `mbps` and delay. `relay.py` makes `Timekeeping` exact if it has both kinds. Today `exact` and `gateway` go together, so check each use, and `Authenticator(exact=...)`.
- A relay with only backhaul takes the frame from headers: the newest heard, plus one, plus the link's delay. It may be behind by what the delay was understated, and never ahead of a frame that has happened.
  So it could use a lease for too long. That cannot collide, but promises 1 and 3 speak of each frame, so it must give up the last frames of each lease: its delay and one. `lease_length.py` adds that to its hop.
- `_order` falls silent when `turn` is None or the clock is unsure. For outlets only the epoch matters. `_speak`, `_report` and `_listen` wait for a turn, and must count an outlet as speaking `soon`.
- `messages/tables.py`: a row gains its layers for each backhaul link, by place. A row with backhaul and no slots is not `EMPTY_ROW`, and needs its parent. `Timetable.layers_of` answers for a backhaul neighbour from that, and with 1 in a rescue.
- `streams.py`: `use` takes the most layers of any outlet, for `PASSED_ON`. `Shedding` is by outlet, which needs a `FLOW`'s `waiting` for each. That is also the answer to a link that is thinner than its file: its queue ages, and it stops its top layer.
  But a queue ages only if the radio sends less. So a far end that sees standing loss must lower the bucket, by its link report or its LACKS.
- `messages/wards.py`: `_add_centres`, `path_to` and `pages_of` follow only links; `path_to` would not end where `hops` has crossed backhaul. `head_end/dispatch.py` routes floods by `neighbours` too.

### 5. The controller

`jobs.run_job` is the one place that calls the planner. Redraw there, once for each job, with `planner.backhaul.planning.changed`, and run `_as_fed` on the ports. `vet` must judge the plan that comes back.
A `Lead` is by port, so it is good only while the taps stay the same. `vet` and `head_end.py` count changed rows by `slots`, and must count `backhaul`.
`rescue_plan` and `site_turns` take such a mesh already, and `_found` must cover the rescue's backhaul in its fingerprint.
`links.py`, `losses.py`, `reach.py`, `complaints.py` and `recovery.py` take "has slots" for "sends" and `neighbours` for "is joined to". Use `Row.most_layers` and the list from part 1.
`lease_length.lease_frames` needs backhaul edges with a wait of their delay and a frame. `cables.with_parents` must find an unfed gateway a parent across one; plans send nothing to a gateway today, so have them send it the base.

### 6. The judges (`audit/`, `tests/outside`)

- `hearing.py` and `delivery.deliver`: merge the `backhaul` rows into the walk by time. Each is checked against `heard` when it is sent, and fills `heard` for its one hearer at f + 1 + delay. So a delivery can fall in the next window, and must be carried over.
  `heard` is set only where it is `FOREVER`, so deliveries must be applied in order of arrival, not of sending. `decoding.py` and `playout.py` read only `heard`, and need nothing.
- `schedule.py`: one epoch a frame, and never falling, over both tables; a row's layer within `Row.layers_to`; `ROWS_RISE` by `layers_passed`. A new clause bounds the bytes that a link delivered.
- `history.py`, `bursts.py`, `weak_links.py` and `paths.py` need backhaul's cuts and losses for reachability and for excuses. `outages.py` passes `down_backhaul` to `heard_layers`. `commits.py` knows a rescue by `len(row.slots) <= 1`, and compares rows without `backhaul`. `room.py` prices only the air, but must follow backhaul to find who is behind a weak link.
- `simulation/random_runs.py` and `stories.py` draw backhaul and its faults. The simulator's costs must be measured again with the redrawing in them.

### 7. Switching it on

Delete `air_alone` and all that calls it, `idle_backhaul`, and `scenario._on_air`. Load meshes `as_built` for runs too, so files that were imported with stand-ins need no new import. W1034's test then passes.
A store or site file from a run with stand-ins names another fingerprint, so such a cluster needs `setup` again, and the changelog must say so.
