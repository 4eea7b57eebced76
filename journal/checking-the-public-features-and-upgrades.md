# Checking the public features and upgrades

The tester is a model that wrote none of lanterncast. It worked from the README, `docs/`, the contract and the descriptions of the features. It used the commands, the ports and signals,
and `benchmarks/next_release.py` as the later release. Its clients import nothing from the product, and are not kept in the project.

## Method

The city has five relays: a gateway, two ways from it to a fourth roof, and a fifth behind that. It ran under the emulator, and then as standalone relays over IP on loopback, mostly with two head-ends.
Three to five clients on the page's WebSocket noted each picture's arrival and timestamp, and every notice and caption. Chromium, Firefox, FFmpeg, mpv and curl were the other clients.

All of this shared three cores of a machine whose load was 40 to 110. So the times below are no timing results, and a pause of under a second may be the machine's.

## The promises, and what happened

| Promise | Tried | Result |
|---|---|---|
| A notice shows within 3 s, at the access points named | Ordered, replaced, withdrawn in part and expired | Kept. The first ones timed took 0.15 to 0.9 s. |
| It outlasts restarts, and reaches a relay that returns | 15 steps: head-ends killed and paused, with the leader and with no majority; a relay killed, paused and cut off; the gateway killed; 20% loss. Over IP, a kill of all controllers and head-ends with the gateway. | Kept. No withdrawn notice came back. |
| It stays when the picture goes, and is in the viewer's language | Firefox with the only head-end dead; `es-MX`, `fr-CA` | Kept, but see W1581 |
| It follows its access point | `apply` moved one, and added others | Kept |
| Text stays text | Markup, arrows, blank lines, Arabic, emoji and control characters, in notices, captions, names and a language file | Kept in both pages, in HLS and in the recording |
| Input past a limit is refused | Lengths, seconds, tags and ids; 22 files of places and languages | Kept, but see W1582 |
| Captions are in step with the picture | A film whose brightness gives the second, sampled 60 times in Chromium | No sample had another second's caption |
| Each line is shown once, and recorded | Five lines a second through the 15 steps | W1580. Also, about one line is lost at each takeover, and those sent during an outage. |
| `/view` leads by the narrowest range | Source addresses, and eight forms of `X-Forwarded-For` | Kept |
| A thin line falls back, and returns | Chromium through a proxy of 200 kbit/s | It fell back in 1.3 s, and showed a notice in 0.9 s. The picture returned 31 s after the line did. |
| HLS goes on, with its text | A cut of 8 s, and a killed relay | No segment was missing, and none came over 1.7 s after the last |
| The page says when the show has ended | Ctrl-C | Kept. The last caption stays beside the message. |
| Signed video costs no picture | The 15 steps, and the upgrade | Relays that joined or restarted played. A takeover cost 0.4 to 0.53 s, and four of six hand-overs at most one picture. See W1589. |
| Nodes upgrade and roll back one at a time | All 11 upgraded, format 2 and back, and all but two controllers rolled back | Kept, but see W1586. A relay rolled back too early was refused by name, and came back by itself. |
| `restart` stops at a roof that stays down, and goes on from there | One roof left off | Kept. That roof is still drained at the end, and the last line does not say so. |
| `apply` restarts only the roofs that it changes | A roof added and one removed, an access point moved, and the page killed in between | Kept. A restarted roof's viewers waited 1.6 to 3.1 s, its time off included. |
| The page and the report say who was dark | Compared with the clients | W1585 and W1587 |

At cd1b3e66 [the outside checker](../docs/developing.md#the-outside-checker) ran one city of 20 relays on real processes, with two head-ends and 20 viewers (seed 4000123). It kept every promise at 0.99 of real time, with a longest outage of 2.04 s.
Three simulated cities of 60 relays kept them too (seeds 995252, 2995252 and 3995252). The checker was stopped while it judged a fourth, 1995252, after nearly six minutes of CPU.
At 37eee905 a lossy city of 20 relays with backhaul and 20 viewers (seed 2000456) kept them at 0.98 of real time, with a longest outage of 1.23 s.

## Finds

| Id | What went wrong | State at cd1b3e66 |
|---|---|---|
| W1580 | A head-end that had been paused aired, at its next takeover, the captions that it was sent meanwhile. 28 lines came again, over 30 s late. | Fixed, and checked |
| W1581 | On a screen of 360x640, a notice of 290 characters hid the picture, the captions and another notice. | Fixed, and checked |
| W1582 | A search for "anil" missed "Añil". A places file that gives an id twice loses the first. Captions past the 64 that wait are confirmed, and dropped. | The search is fixed, and checked. The others were not tried again. |
| W1583 | `restart` once found no room round a roof that had another way, and restarted it undrained. | Fixed, and not seen in five later runs of the command |
| W1584 | The label called a gateway's line thin for over 120 s, through restarts of both head-ends. | Fixed. It was seen once more, and was gone 13 s later. |
| W1585 | A controller's restart was logged as darkness that no viewer had. | Fixed, and not seen in four later restarts |
| W1586 | After a controller's restart the label is "Live" for about 2 s before its store member is back, in three restarts of four. The manual says to restart the next one at "Live". | Open |
| W1587 | The page gives a gateway's restart as "dark for up to 0.5 s", where viewers waited 1.6 to 2.8 s, three times of three. It also said that a refused relay darkened nobody, and charged those 17 s to "Relay down". | Open |
| W1588 | `prepare` does not encode the clip that a head-end on under four cores replays. On a new build the head-end took 19 s to start. | Open |
| W1589 | Two of six head-ends that got SIGTERM cost every viewer 0.8 s. Gaps of 0.6 to 0.8 s also came city-wide while roofs restarted, when the head-end was short of CPU. | Open, and perhaps the machine's |

## The tester's own mistakes

- One upgrade was begun after a change of source with no new `prepare`. Five relays then compiled for over four minutes, while the label said "Planning" and orders were said to lack a majority. Only the relays' logs gave the cause.
  In that run a restarted controller logged that it had left the store, and logged no return in two minutes. That was not looked into.
- The first pauses over IP stopped only a node's first process. They were done again on all of its processes.

## Not tried

VLC, a screen reader, the keyboard, whether sound alone is audible, HLS on a thin line, the limit of 32 notices, forged video, loss on IP links, and any crowd of real browsers or televisions.
