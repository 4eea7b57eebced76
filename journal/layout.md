# The layout of the packages, and their words

At 36b83a23 there were 26 packages side by side, and a newcomer could not see which of them would go on a roof. They are now in ten groups, whose order the import rules keep.

| Question | Choice | Why |
|---|---|---|
| Where does `machines` go? | Under `emulator`, less the five modules that standalone nodes share, which are `nodes.hosting` | Keepers obey the conductor, and roofs have none. |
| Where does `comparison` go? | Under `emulator` | It is an operator's tool, but it runs the simulator, and the emulator imports the tools. |
| Do the tests' folders follow? | Only by name | Some 50 tests find their data by their own depth, and a second level would tell a reader nothing. |
| The circle of `mesh` and `lineage` | `Row` has a module of its own, and `Revision` is beside `Mesh` | |
| The circle of `world`, `resolving` and `stranding` | `World.resolve` is gone, and callers use `resolve(world, event)` | |

A rule that forbids circles in `model` found a third, through `score`. The limits on a link's loss are now in `mesh`.

`seat` had five meanings, and is now `head_end_index`, `member_index`, `hub_index`, `point_ids` and a transcoder's `permit`. The store's files and keys still say `seats`, since released disks do.
Renaming by token went wrong wherever `seats` was a count in one function and a collection in the next. mypy cannot see that, so those were read and mended by hand.

The 22 runs of `benchmarks.same_records` gave the same records before and after.

## For older patches and entries

Patches in paths/ apply to the commits that they name, and so use the old names. Older entries may too.

| Was | Is |
|---|---|
| `machines.controller_folder` | `nodes.hosting.controller_folder` |
| `machines.machine` | `nodes.hosting.machine` |
| `machines.restarts` | `nodes.hosting.restarts` |
| `machines.watchdog` | `nodes.hosting.watchdog` |
| `air.seat` | `emulator.air.election` |
| `air.past` | `emulator.air.relay_history` |
| `net.allegiance` | `protocol.net.hub_voting` |
| `net.braid` | `protocol.net.fec_channel` |
| `net.keepsake` | `protocol.net.restart_memory` |
| `net.parcels` | `protocol.net.fec_datagrams` |
| `machines.brood` | `emulator.machines.children` |
| `machines.tether` | `emulator.machines.heartbeat` |
| `head_end.vigil_process` | `nodes.head_end.watch_process` |
| `head_end.lookout` | `nodes.head_end.alarm` |
| `head_end.stopgap` | `nodes.head_end.fallback_rescue` |
| `head_end.arrears` | `nodes.head_end.backlog` |
| `head_end.valve` | `nodes.head_end.rate_limiter` |
| `faults.desk` | `emulator.faults.order_client` |
| `faults.understudy` | `emulator.faults.deputy_conductor` |
| `simulation.crews` | `emulator.simulation.relay_groups` |
| `simulation.hatch` | `emulator.simulation.shared_pipe` |
| `controller.store.mouths` | `nodes.controller.store.peer_sockets` |
| `controller.store.seating` | `nodes.controller.store.membership` |
| `relay.seats` | `nodes.relay.access_points` |
| `relay.viewers.vault` | `nodes.relay.viewers.socket_store` |
| `relay.viewers.gallery` | `nodes.relay.viewers.picture_cache` |
| `relay.viewers.switchboard` | `nodes.relay.viewers.relay_lines` |
| `web.front.turnstile` | `tools.web.front.connection_limiter` |
| `web.front.lobby` | `tools.web.front.pending_connections` |
| `web.front.rations` | `tools.web.front.quotas` |
| `web.operator.canvass` | `tools.web.operator.viewer_poll` |
| `web.operator.lookout` | `tools.web.operator.reported_view` |
| `trial.village` | `emulator.trial.builtin_mesh` |
| `trial.enclosure` | `emulator.trial.namespaces` |
| `stream` | `video.stream` |
| `sources` | `video.sources` |
| `encoding` | `video.encoding` |
| `mac` | `protocol.mac` |
| `wire` | `protocol.messages` |
| `net` | `protocol.net` |
| `relay` | `nodes.relay` |
| `controller` | `nodes.controller` |
| `head_end` | `nodes.head_end` |
| `field` | `nodes.standalone` |
| `audit` | `tools.audit` |
| `maps` | `tools.maps` |
| `advice` | `tools.advice` |
| `web` | `tools.web` |
| `air` | `emulator.air` |
| `faults` | `emulator.faults` |
| `simulation` | `emulator.simulation` |
| `cluster` | `emulator.cluster` |
| `machines` | `emulator.machines` |
| `comparison` | `emulator.comparison` |
| `trial` | `emulator.trial` |
| `machines.roles` | `nodes.hosting.roles` and `emulator.machines.role_keepers` |
| `load_mesh`, `parse_mesh` and `mesh_json` | In `model.mesh_file` |

`Brood` → `ChildProcesses`, `Keepsake` → `RestartMemory`, `Braid` → `FecChannel`, `Parcel` → `FecDatagram`, `Allegiance` → `HubVoter`, `Reign` → `HubTerm`, `_Bequest` → `_SavedWatermark`, `Vigil` → `DarknessWatch`, `LocalVigil` → `LocalWatch`, `VigilProcess` → `WatchProcess`, `Manner` → `SourceTraits`, `LAYINGS` → `ROUTING_ATTEMPTS`, `Desk` → `OrderClient`, `Foreman` → `RoofSupervisor`, `_Understudy` → `_DeputyConductor`, `Crew` → `RelayGroup`, `Hatch` → `SharedPipe`, `Tether` → `Heartbeat`, `Stopgap` → `FallbackRescue`, `Arrears` → `Backlog`, `Valve` → `RateLimiter`, `Canvass` → `ViewerPoll`, `Vault` → `SocketStore`, `Gallery` → `PictureCache`, `Switchboard` → `RelayLines`, `Turnstile` → `ConnectionLimiter`, `Lobby` → `PendingConnections`, `Ration` → `Quota`, `Seat` → `HubCandidate`, `Seats` → `AccessPoints`, `Seated` → `MemberState`, `Seating` → `Membership`, `SEATS` → `MAX_HUBS`, `hub_seats` → `hub_addresses`, `seats_beside` → `hubs_beside`, `seats_at` → `point_ids_at`, `reseated` → `repositioned`, `reseat` → `set_point_ids`, `_reseat` → `_set_point_ids`, `take_seat` → `take_permit`, `unseated` → `outside_store`, `in_their_seats` → `in_earlier_order`, `reseats` → `resizes`, `_seating` → `_membership`, `seated_asks` → `asks_by_position`, `hearsay` → `physics_reported_by_followers`, `_united_s` → `_last_in_sync_s`, `stay_tethered` → `keep_heartbeat`, `run_understudy` → `run_deputy_conductor`. The head-end's `Lookout` is `DarknessAlarm`, and the page's is `ReportedView`.
