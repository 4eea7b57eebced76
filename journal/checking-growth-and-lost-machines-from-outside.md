# Checking growth and lost machines from outside

A model that wrote none of the product tested `apply`, the deputy hubs and the standalone relay as a user would: by commands, HTTP and signals.
This tells how things stood at the commits named. [Known issues](../README.md#known-issues) has what is open now.

## The promises

| | From the contract and the manual |
|---|---|
| A1 | An `apply` is in force within 3 s or refused whole. A bad file or a dry run changes nothing. |
| A2 | Under `apply` or `drain`, no other viewer is disconnected or loses a base picture. A new roof gets video. |
| A3 | A confirmed order outlasts any failover or restart. |
| A4 | Nothing collides and no epoch falls. The page and the report tell the truth. |
| H | Without the hub or the air's machine, nobody reconnects or freezes for over 1.5 s, newcomers are served, and the air's command can join again. |
| S | Standalone relays never overlap, come back from restarts, are silent with a wrong key or an old file, refuse a bad file, and leave no process behind. |

## What was run

Every link lost 5%. The emulated cities had 6 to 20 relays, under `run` or as seven `node` commands, each in its own network namespace. The standalone network had 6 relays.
Each access point had a real viewer of the base layer, which noted every picture's arrival, stamp and checksum, and every disconnection. Each order's answer was compared with `GET /mesh`.
Collisions and epochs in the emulator were left to `audit`. On real interfaces the tester searched a capture of its own.

**The host was overloaded.** The real-time factor was mostly 0.3 to 0.9, and once 0.06. So no time here shows a promise kept, and `audit` gave promise 4 as *not shown*.
Standalone relays were too late for about 10 to 50% of their packets.

| Promise | Tried | Result |
|---|---|---|
| A1, at 9b854f28 | 14 bad files, among them one with 400 new roofs; odd ids, an island, a lone gateway, no access points | The bad ones were refused with their cause, and changed nothing. An empty id is accepted. |
| A2 | Roofs and gateways added, removed and put back, the only old gateway among them; drains; the page in Chromium | No other viewer lost a picture or its connection. They froze for up to 3 s, at factors of 0.14 to 0.4. G2. |
| A3, A4 | An `apply` raced another, the leader's death or isolation, a lost majority, dead relays, the head-end's or hub's death, and lost machines. Everything was restarted three times. | Every confirmed order stood, and the others were whole or absent. R1, R2, G1 and G3. |
| H, at c7c64d61 and 9b854f28 | The air's machine lost power, was cut off, frozen or sent SIGTERM, eight times in all | Seven cost freezes of 0.6 to 1.54 s and no connection. The eighth is H1. One join cost everybody one picture. |
| H | Six more losses while another machine stuttered | All had video under the deputy. |
| H | The hub was killed six times, five of them during an `apply` | Four freezes were under 1 s. One was 1.6 s at a factor of 0.3, and one is H2. |
| S, at c7c64d61 | SIGKILL and Ctrl-C of nodes, a power cut, an interface down, a foreign key, a change of key, a changed mesh, damaged site files | No overlap in 82,278 packets, and no process left. Roofs with wrong keys or old files were silent. S1 to S4. |
| S | One `trial`, beside a running cluster | It exited 1, with no overlap: ffplay paused for 8.7 s, and the page never listed the killed relay as dead. |

No viewer got a stamp that fell, or other bytes than another viewer got for the same picture.

## Finds

| | What happened | When this was written |
|---|---|---|
| R1 | A roof was added while its machine was down. Once that was back the roof still never had video, its viewers were redirected in a loop, and the record got 100 empty `restart` events a second. After a second such roof the air stood still. | Open |
| H1 | Under a deputy, one machine's viewers were dark and then disconnected, until the air's command joined. A second run stopped a relays' keeper until the conductor had paused its relays, and then cut the air's power: all 12 viewers were dark 14 s later. The guess is that radios which were off stay off. | Open |
| R2 | After an `apply` of a roof, the page stopped following the run, with an `IndexError` in `record/blame.py`. Three runs showed it. | Open |
| G1 | The report overstates whom a drain strands. It said 14 for 0 after a restart with an added gateway, and 7 for each removed leaf after several changes. | Open |
| G3 | Two controllers died just as an `apply` was committed. After their restart the store kept losing its leader, and `audit` found `apply-not-in-force`. Overload may be the cause. Two other such races passed. | Open, seen once |
| H2 | The hub died during an `apply`. Viewers froze for up to 1.9 s and lost up to 1.2 s of pictures. | Open, seen once |
| G2 | In a grid of 15 roofs, 300 m apart, a diagonal link was refused for a shared turn or rescue slot. That is safe, but the manual calls it rare for short links. | Open |
| S1 | `setup --new-key-at` silently reset the folder's `--delay`, and took a date after the files expire. | Fixed, and checked again |
| S2 | A roof's stopped transmitter, relay or viewer server was never replaced. | Fixed, and checked again |
| S3 | A planned change of key cost viewers up to 3.6 s of pictures. | Documented |
| S4 | With 40% of the gateway's packets late, a rescue ran and nothing was committed for 70 s, through two relays' deaths. | Documented |

## Not tried

Real time, large cities, districts and crowds; upper layers, HLS and bursts of loss; two head-ends; the page's own forms; stepped wall clocks, systemd units and replayed packets; interrupting `trial`.

## Since then

R1, R2, G1 and H1 (now T86) have fixes and tests. The tester has not checked those again.
