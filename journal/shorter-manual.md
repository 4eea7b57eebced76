# A shorter manual

**Problem.** The manual had grown to 32,000 words, and many pages listed the branches of the code.

**First try: tighter wording.** The pages were already terse, so that gave about three quarters of the words, and sentences that a newcomer could not follow. New features soon undid it.

**Second try: fewer facts on each page.** Each page now says what the thing is, what an operator does and why it is safe, and defines its words before it uses them. Formats and keys stay whole.
A rule left the manual if a module's opening docstring already gives it, or if the command prints its decision anyway. Those of the second kind are below. They held at 7de563e, and the code has the last word.

## Sources

- An alpha channel is unused if a film's first 300 pictures and seven later places are wholly transparent. The log says so.
- A file loops when its longer track ends, and counts as silent while its storage hangs. MJPEG plays at the rate at which it comes. Every source but the built-in picture has a sound track.
- ffmpeg sends no sound until it has the next picture, for up to 10 s, which is why slides lag.
- In HLS no segment is played twice, an error page counts as a missing segment, and a film waits while its playlist cannot be had. A master whose picture or sound was away is opened again when that returns.
- A head-end knows a later start from a note in its state folder.
- RTSP prefers TCP. A second sender is refused until the first has been silent for a second. An SRT sender may ask for a longer wait, a far line needs four times its round trip, and a sender's other options are ignored.
- With no source left, the last picture holds for a second before the slate. A backup file plays only while it is on the air. A feed with holes twice in 10 s is *lossy*. A chosen source is never taken for frozen. A source on one of the cluster's own ports is refused.
- HDR becomes BT.709 with white at up to 203 nits, and untagged HD is taken for BT.709. Each conversion takes two thirds of a core. Sound takes a tenth of the base layer, and is heard over the slate if it is alone.
- A live feed skips when it is 3 s behind, or 1 s behind for 3 s. A live playlist needs an http address and two segments, and its best variant is played until it ends, stops growing or lacks three segments in a row.
- In MPEG-TS a slide may show only when two more have begun. In joined recordings a lone small step back in the timestamps can be missed, and a hand-over then jumps by it.

## Importing

- Brackets are a remark if they follow other sites too, or the neighbour lists the link in turn. Spaces part neighbours only if all have digits or all are ids. An id among other words stops the import.
- A column that only its values mark as a status counts where the others are blank. A flag that is false throughout is left unread.
- A clause is about its last noun. `no uplink`, "Supernode 1" and "Uplink: 5 GHz link" make no gateway, "WiFi + Fiber" makes no cable, and `Wireless LAN` is radio.
- `x` and `y` with no unit stop the import if they could well be Web Mercator.
- A blank row from the other end of a measured link is no second radio. A line with no fields is whatever the other lines between its sites say.
- Of two sites in service with one id, neither is renamed if a link names it.
- The limits are 64 MiB inflated from a KMZ, 4,000,000 parts of a KML, 1,000,000 links and 250,000 access points. A KML's network links are not fetched. A line also joins a site within 2 m of a bend, and nodes that share a site become one relay.
- An unlabelled pair has latitude first, except in `coordinates`, and one that makes sense only swapped is swapped. Links of over 25 km stay, and are named. ETX may be on OLSR's or Babel's scale, where `INFINITE` and 65535 mean no link.
- An unknown status stops the import, unless every record has it. A status, type or role also counts in a folder's name or a link's description, and in a site's description if it is a clause by itself.
- A link is dropped if it loops, names no site, or has a quality below 0.05. An unlinked site without a status is dropped if others have one.
- In exported GeoJSON, `receives` and `mbps` are 0 behind a link that loses over 20%.

## Video and viewers

- One to five default layers take 28, 29, 56, 30 and 58 million samples a second to decode.
- A viewer server writes every 0.165 s from 200 connections, and every 0.2 s from 5,000. A connection that has given up takes no turn, and a new run lets a dead relay's viewers go at once.
- A picture that would queue for over 0.3 s is encoded more coarsely, and an upper layer with 0.7 s queued is left out until the next keyframe. An encoder's first picture takes a second of a free core, so a restart under overload can take over 3 s.
- Thinning lengthens chains, up to 138 million samples a second, so the page tells WebCodecs level 4.1. The WebM names no level, and its hidden frames are closer together than any level allows. A viewer who falls to another chain sees up to 2 dB less until the keyframe.
- A keyframe takes 0.18 s of airtime in the base and 0.25 s above, and a small one 0.12 s. They stay 7 to 36 pictures apart.
- The page holds pictures for 0.4 s, and plays through Media Source Extensions or else WebCodecs. A quarter of the picture's area asks for a quarter of the top rate, and Data Saver or a hidden tab for the base layer.
- While a relay eases back, players get one packet of sound in ten twice. VLC's gaps are closed, and mpv always gets a sound track, or each would sit through an outage twice.
- A request that takes 10 s is dropped, as is a peer that sends over 16 KiB plus 100 bytes a second. A socket that has caught up has a layer fewer for 10 to 160 s. The front port cuts a connection that outlasts 2,000 later ones.
- If a viewer server dies, HLS players stall for about 4 s.
- A recording reports a slow disk after 5 s, and tries a new file at each keyframe after an error, as at every 4 GB on a FAT disk. `run` refuses a missing folder, and a cluster waits for it.

## Running

- The air waits at frame 0 for a plan and every relay. What a full disk or a deletion has left of a record is moved like a whole one, and a link named `DIR.1` is not followed.
- A controller or head-end that cannot use its folder or port, or a cable that is cut, also joins later. Each host keeps its roles' numbers in whatever order `setup` is given it.
- A server's failure is a `kill`, after a `pause` if a signal stopped it. Only an action on a controller whose disk is awaited waits for that, with those after it.
- A name is looked for every second until it is first found. A new recorder that has not joined in 30 s is replaced, and the page's warning ends once one has worked for 10 s. After a power cut the next run removes temporary files.
- A run fails if it does not count within 30 s of air time, unless it has no scenario and some have video. Its last 1.2 s are not counted. If an earlier record cannot be moved, the new one goes in `DIR/later.1`.
- A relay is hung after 2 s and any other node after 6 s, with 1 s more to answer. A restart's wait doubles from 0.25 s, but only to 0.5 s for a process that serves viewers. A stopped keeper or recorder is continued at once, and a hub after 0.25 s.
- A bad record disk makes the broadcast at most 4 s late, or 7 s if a store shares it. A hung recorder holds the air for 1.5 s, or 6 s if it uses CPU. Of a log that takes no output, 1 MiB waits.
- A disk that cannot be made `empty` or `old` fails its `restart` after 7 s. A message is at most 16 MiB, and a peer that falls 32 MiB behind is hung up on.
- The recorder plays a second copy of each district that has a shard on another machine. A shard that comes back starts from a copy's snapshot, and with none its viewers wait for a keyframe.
- Under a deputy a dead node is restarted after 1 s, and a stopped relay holds the air for 2 s. An air's machine that was only frozen ends its record where it was lost, and rejoins. If only its command is stopped, no deputy takes over.
- `/status` keeps the last 60 failures that are over and 60 that are not. The map colours up to 500 lossy links, and `/metrics` has 50. An action is at most 64 KiB. Everybody shows as dark once the air has stood still for 2 s, which adds to no total.
- A proxy's header may be `X-Forwarded-For`, `-Host` or `-Proto`, `X-Real-IP`, `Forwarded` or `Via`, and `/links` also heeds `X-Forwarded-Port`.

## Planning and standing orders

- With a guard of g µs, time crosses about (1 + 0.7 n) × (g ÷ 0.8)² senders that hold n slots each. That fit is right within 30%, so inside that margin `plan` only warns. No plan relights over 150 hops in 3 s, or 75 with frames of 20 ms.
- Control turns take at most 7% of the slots, unless a cycle of 32 frames needs more. A ring is closed where a failure would strike over one relay in 30. A link that loses over 60% carries the base layer as a last resort.
- A search that stops below the top rate is set beside one with no reserve and the textbook trees, which is how the reserve is known to cost no rate.
- `improve` ranks its aims: the base layer for all, the lowest rate, popular layers everywhere, a short cut in a tree of over 60 hops, standbys, fairer rates, and rings. The reserve alone gets two epochs at once, and then one every 15 s.
- `advise` tries a rise in the rate for 5 to 30 central gateways and much-used lossy links. Today's mesh gets the longest search, and an option that comes out lower gets a second. If `import` made up the positions, only mends and gateways are worth pricing.
- A guarantee holds airtime for the most that its relay has asked for, so a screen that reconnects disturbs nobody. While any relay is drained, one that has rebooted sends no video in a rescue until its row or a stamp has cleared it.
- If an `apply` removes somebody's only path, that path stays until the additions have run for 0.8 s.

## The store and the head-ends

- etcd 3.6 and later is untested, and brings a warning. The one that is installed is conda-forge's or, as on Arm, apt's. A hung etcd is replaced after 3 s, or 1 s if the others have no leader. Past a round trip of 0.08 s every timer grows in proportion.
- `salvage` holds the newest 32 epochs, a damaged one is kept as `salvage.damaged`, and `member/` is up to 192 MB of scratch. A head-end's watermark outlasts an orderly stop of up to ten minutes, in `/dev/shm`.
- Machines beat on their cables every 30 ms, and go round one that misses three. Catching up after a break takes about four times as long as the break, and one of over 0.7 of the delay is not made up.
- A flooded line gets no video until it has drained, which can take 3 s. A line that takes over 1 s lengthens no lease. A cable is recorded as cut from outside only when its connection ends, which takes 2 to 4 s.

## The outside checker's allowances

Without a majority, a relay may wait only for a restarted head-end, or for a new plan where the rescue cannot reach it. A lone head-end may not wait if every gateway has stayed up. A controller with an old or empty disk
counts toward the majority after 1 s beside one, or once all controllers are up.

A relay may report a break one picture and 12 frames late, since it may be asleep; `audit` allows only 0.1 s.
It need not have reported the last 1.2 s before it was stopped. These allowances decide only whether it lied, and never shorten an outage.

## The record's marks

| Path | Contents |
|---|---|
| `open-ended`, `numbered-N`, `audited` | Optional and empty: the run had no scenario; a run gave the folder that number; a later run has audited it. |
| `whole/` | Marks. `air-A-B` says that `sent` and `lost` are on disk from frame A to B - 1, and `main-A-B` says it of the rest. A mark ends in `-unsaved` while saving fails. `air-A.json` and `main-A.json` give each table's and log's newest `frame`, and its number of `files`. `run-ID` names a real run, and `broken-by-WHAT` the first breach that it saw itself, which `audit` counts. |

On a full disk, 3 million rows wait in memory. Where `sent` has a gap, only commits and outages are checked, on the relays' own account.
A copy is judged as far as its oldest part goes, so copy `whole/` first. If a real run's copy has lost its file times too, no promise is kept, and a breach counts only if no rows that a short part has lost could clear it.
A mirror must delete what its source no longer has, as `rsync --delete` does, or it mixes two runs. Such a mixture cannot be judged. Nor can a finished record that lacks a whole table, or a file of `pictures` or `served`.

The oldest `sent` and `lost` files go first, with their plans, as `trimmed-before-frame-N` and `trimmed-before-epoch-E` say. Once the rest takes half the cap, its oldest part goes too, and the figures
begin at `forgotten-before-frame-N`. Failures stay in `events.jsonl`, and the newest file of each table stays. So do each outage of over 3 s by the relays' own account, and the plans that ran without a majority (`whole/spared-E`), so that outages are still judged from launch.
Files that are not the record's own are neither counted nor touched.

## The audit's finer rules

| Not shown | If |
|---|---|
| All four | A plan or the end of a log is missing, `sent` or `lost` has a gap, or the run could not save its last frames. |
| 1 or 4 | A transmission or an excuse rests on a plan that a size cap removed, or bursts of over 0.1 s, whose losses are gone, could have cut off a relay that had an outage. |
| 1 to 3 | A size cap left no transmission in the frames that are judged. |
| 2 | The commits leap by 500 epochs, as they do after the store has lost some. |
| 1, or steadiness | A relay lagged or layers changed too often, but a line across a network was said to be thin, or to have become far or near. |
| 3 and 4 | A head-end was lost from `outside` with the rows of its last pictures, whose packets aired. |
| 4 | A real run's pace is missing, or its air ran below 0.9 of real time, either after launch or in a launch that took over 10 s. |

- **Dark:** without the base layer. The reason is `head-end down`, `gateway down`, `relay down` (its own), `cut off`, `lossy` (every path is), `maintenance` or `outage` (it is reachable).
- **Nothing fails:** from 5 s and the delay before to 0.5 s after, there is no event but `viewers` and maintenance, and no link is blocked or newly over 20%. Earlier faults may stand if a majority could plan around them. **Calm** also has no lost reception.
- **Maintenance:** an order, or switching off or on a relay that the running plan marks as drained. So are the cut of a link that `apply` has removed, and the first start of a roof that it has added. A drain or an `apply` must hold after 3 s with a majority and no rescue. It holds at once in a plan that marks it, and in that plan's rescue.
- **Decodable:** every packet back to a keyframe was heard or decoded by the time the picture was due, and since the relay last started, with no gap of over 0.3 s between pictures. An XOR gives its hearer the one packet that it lacks, and is not kept if it lacks more. A code over a block counts as the best possible code.
- **A break** is counted from when the missing picture was due, so a wait to fill a buffer is one. A relay may date it 0.1 s later without blame, or up to 1 s if it was stopped.
- **A starvation** begins with the last base picture that a reachable relay completed in time before a break, or before a wait of over 0.3 s. It ends with the next that begins an unbroken second of them. Whatever excuses an outage excuses it too.
- **Excused:** without a controller majority, an outage that needs a new plan or lasts while a restarted head-end has yet to air. A lone head-end is excused only while a gateway is down, uncabled, or has had no feed since it started. None needs a new plan if the rescue reaches it. A controller that has lost its disk counts only once a majority can teach it. Each excuse is printed.

Older records are judged by their own release's rules. Without `delay_s`, a picture has 1 s and is served as it comes, starvation is not judged, and bursts over 0.1 s are a failure. Before 0.3.0, steadiness binds only in calm, any restarted head-end may wait for a majority and, for 0.1.0, links are usable up to 2%.

`audit` fails a guarantee that stays unmet for 6 s and the delay while nothing fails, if it can itself find slots for all of them. A slow line is the head-end's own word, so it excuses no outage.
The report charges a thinner ladder to the newest failure within 10 s and the delay, or else to the newest loss that still stands.
