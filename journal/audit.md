# Checking `served` against the air

## The problem

Both headline figures come from `served`, which the relays write about themselves. A reassembly bug that missed a break would
raise the worst-served rate and nothing would complain. So `audit` replays every reception and works out what each relay could
have decoded. But the record says when a packet was heard, not when a relay handed a picture over, and the two differ: relays
sleep for a control cycle, wait for upper layers, and hold packets behind a hole. The question was how much to allow for that.

## How late may a break be dated?

The test: on a clean simulated old-town festival, make one listening relay miss every copy of one base packet and leave `served`
alone (`benchmarks/audit_speed.py DIR --plant 200`). That hides an outage of up to 1 s.

| A claim may last until | Hidden losses found |
|---|---|
| The last good picture's 1 s deadline, plus a picture | 46 of 200 |
| Its arrival, plus a picture, a control cycle and 0.1 s | 196 of 200 |

The first needs no model of the relay, and is nearly blind: keyframes come every second, so one chain's allowance reaches the
start of the next. (It was a one-line replacement of the support function, tried from a script and never committed.) The second
was kept. A loss shortly before a keyframe still fits inside its allowance.

Its price was three false alarms, all found by the swarm and none by the hand-written tests:

1. I dated a picture's arrival by the layer in question. A hand-over waits for the upper layers too, which trail the base when
   a gateway dies: 9 of the first 60 seeds. Arrival now includes every layer that came.
2. A relay killed within a second of losing its feed never writes its back-dated fall. The claim is now cut short without blame.
3. A keyframe held for a layer that is about to rise delays the layers below as well.

The last two failed 11 of 200 seeds. After the fix, 400 seeds (those among them) gave no such alarm, and the plants were still
found 196 times in 200.

I was wrong about the first and third: they were the relay's fault, not false alarms. A relay that holds a picture has not postponed the
next one. It now [dates breaks by arrival alone](reassembly.md#dating-two-bugs-with-one-cause), and both allowances are gone.

## An allowance is not a date

The outside checker found a higher switch count, raise p99 or repair outage than the report in four disasters (1000468, 1000492, 1000513, 1000520 on
e0c0165). They had one cause. Each had a relay stopped before it could report a break. Both judges then cut its claim where their *allowance*
ended, and the allowances differed: a picture, a control cycle and 0.1 s here, a picture and 13 frames there. An ask that came between the two cuts was a raise for one judge only, and
since the relay then died, it waited ten seconds and set the p99.

Making the allowances equal would have hidden it. Both were wrong, since a break dates from when the next picture was due. So both now cut there, and use the allowance only for blame.
`audit`'s has lost its control cycle, which covered relays that dated packets by their waking. Over 74 simulated cities the worst-served rate fell in 20, by at most 0.032 Mbps, and no longest outage moved.

Comparing the figures hides most differences, since each is a maximum or has a tolerance. Comparing every relay in every frame, and every access point's switches, found these:

| Wrong | What |
|---|---|
| `audit` | The picture interval was the median gap, 3 frames and not 4. Upper layers that came late held up the claim to lower ones. |
| `audit` | A resend after a restart mended a break from before the kill. |
| `audit` | It missed a switch in the first reachable frame, and counted one where a higher ask and a fall cancelled out. |
| `audit` | The slowest picture was chosen by when it left the encoder, which left out those under way as the count began (seed 32004). |
| checker | It added up the layers that were possible, even above a base that was not. An unreported break counted as one switch, however many steps it had. |
| checker | It missed a return that came in the same frame as a lower ask. |

Reading the code found two more in `audit`: it dropped a fall to fewer layers that was dated inside a pause, and took an encoder's gap of up to 1 s for no break.

After that the two agreed in every frame of those 74 cities, but for 13 frames at one gateway that was stopped before it could report a break. The record does not show the cable: `audit` assumes
the picture's deadline, and the checker its first time on the air.

## Memory

Who heard what is a table of packets by relays: 5 MB a second on Lantern Bay, 10 GB for half an hour. Only packets that were on
the air in the last 5 s are kept. Forgetting outright would accuse a relay that resumes from a long pause and sends what it
held, so each relay keeps the newest forgotten packet that it had heard in each layer, and may send any up to that one. This is
the one place where a false transmission could pass.

Tables are read in windows of about 500,000 rows, cut from an exact count of rows by frame and not from Parquet statistics, so a
shuffled or rewritten table gives the same answer. Windows of 125,000, 250,000, 500,000 and 1,000,000 rows took 14.6, 11.2, 11.1
and 11.1 s of CPU on a loaded machine for the storm's 11 million rows. The profile is flat (reading 22%, hearing 34%, plan rules
10%), so I stopped there. Thirty copies of that storm end to end, 332 million rows, peaked at 797 MB against 581 MB for one:
events and plans still cost memory, transmissions do not.

## Where the promises needed a reading

- **"While nothing fails."** It ends 0.5 s before a fault, because breaks are back-dated, and starts again 5 s after the last
  one is undone. A relay that stays dead keeps it off. Anything stricter would blame lag that promise 1 allows.
- **A majority that cannot act.** After most controllers have died, the store waits for all of them, since it cannot tell a kept
  disk from an old one. The swarm hit that, and the easy way out was to excuse it. It stays a breach: most controllers up with
  their disks is a majority in the promise's words. Only a controller that really lost its disk is left out of the count.
- **Rows changed for a failure** are counted for the full 3 s when the floor never fell. "Until the floor is back" would
  otherwise give 0 for exactly the failures that standbys hide.
- **A repair's outage** first included relays that the failure itself had cut off, whose breaks are dated a few frames before it.
  That also made a 1 s dip of the floor read as "held", because the blip came first. Both now look past the failure's own frame.

## Checks on the checker

A dense per-frame recomputation that shares no code gave the same worst-served rate, worst 5 s, longest outage and number of raises
on three simulated runs (old-town's festival, Lantern Bay's festival and storm). 2,500 random corruptions of a record's files
crashed it in one way, an absurd number of controllers in `run.json`, which is now refused.

## Crediting coded packets

The record says which block a coded packet covers, but not its coefficients, and blocks overlap. The audit needs a rule that no
honest relay can beat.

The obvious rule decodes a block once as many coded packets touch its holes as it has holes. On paper it spends packets twice:
with holes 1, 2 and 3 and packets over {1, 2} and {2, 3}, it solves the first block and then the second, three holes from two
packets. With sliding blocks that chain need never end, so I did not build it.

The rule that was kept is elimination on lengths alone. A generic equation is just a first hole and a last packet, and of two that
begin at one hole the longer moves on to the next. It takes one byte for each packet and relay. A test compares it, packet by packet,
with real elimination over random coefficients. A forged record of 1,050 relays with 6.9 million transmissions and 13.8 million
losses takes 17 s on a loaded machine (`benchmarks/audit_speed.py DIR --forge`). A festival with no coded packet takes 8.9 s, against 8.7 s before.

I had assumed that being generous about decoding could only favour the relay. It cannot: a break is dated from the last good
picture's arrival, so crediting that arrival too early makes an honest date look late. A relay that has just decoded may therefore
date a break up to the picture's 1 s deadline without blame. That is the nearly blind allowance from the first table above, so one
hidden break there can go unblamed. The figures still cut it at the soonest date, and a relay that forwards what it could not have decoded is always caught.

## Calm, and what a failure costs

Any standing fault used to switch off the checks for ragged switches and unasked changes. Calm now returns 5 s after the last
event. It stays off while links lose packets, because the promise excuses that, and while something is down with no majority to plan
around it. Release 0.1.0's lantern-bay festival passes the stricter test.

Rows changed were counted for 3 s, which was also the controller's wait before it rebuilt the reserve. Over 10 s, that festival's three
failures cost 722, 769 and 765 rows, not 35, 44 and 39. The record does not say why a plan was committed, so the figure is an upper
bound: it includes whatever else was committed then, which in that release meant the rota's shifts.

## Bursts that count as cuts

A link that its drawn bursts block for over 1 s counts as cut, but the record lists only lost receptions. The air could have written its
blocks, or the audit could have repeated its draws from the seed. Both would let the thing that is judged supply its own excuse, and neither
works on a record that has only the documented tables. So the audit infers blocks.

"No packet got through for 1 s" would excuse a silent sender, which is the product's own fault. The air blocks whole stretches of
`burst_ms`, so two losses at most that far apart leave no room for a clear stretch between them, and that is the proof used. It can
only understate a block, by the gap between transmissions at each end. That is a frame on a link that carries video.

In old-town's launch-outage, the 5.6 s that was excused as launch is now a block and an outage of 1.05 s. With bursts of 1 s on every link of
harbor-district, finding the blocks takes 2.5 s of a 7.3 s audit. Records with short bursts never read `sent` twice.

## A verdict that is neither kept nor broken

Below 0.9 of real time, promise 4 is *not shown*. A new exit code would have been the loudest way to say so. But 1 is promised to mean a
broken promise, and any other failing code would break scripts that read the documented codes, on a machine that was merely busy. It would also fail every
real-process test on two slow cores, and the way out would have been to make those tests accept more. So the exit code and `ok` still mean
that there is no breach. The verdict is in words, in `verdicts`, and beside the headline, which it voids.

## Steady under loss

Any lossy link used to switch off the limit on unasked layer changes. Judging it showed two breaches in shared scenarios that had passed:
old-town's bursts, and lantern-bay's storm, where two relays flapped five times between four and five layers. Records of earlier releases
are still judged as they were, since those releases made no such promise.

## The definitions in full

docs/formats.md gives these in short. The edges below decide real verdicts, and the outside checker follows them too.

- **Blocked:** a link counts as cut while bursts block it for over 1 s. The proof is a series of lost receptions, each at most
  `burst_ms` after the last, with none that got through between them. So neither a sender's silence nor a collision counts.
- **Nothing fails:** from 5 s before until 0.5 s after, there is no event but `viewers`, and no link that was usable at launch loses over 20%, or in bursts
  longer than 0.1 s. Other loss, and what failed earlier, may stand, provided that a controller majority could plan around it.
- **Decoded:** a relay has a packet once it has heard it, or as many coded packets as it has holes in their blocks. Blocks may
  overlap. The audit credits what the best possible code would give, and counts no coded packet twice.
- **A break** begins one picture interval after the last good picture came, however long the relay then held that picture.
  Every figure counts it from then, or from the relay's own row if that is earlier. A row more than 0.1 s later is a breach,
  unless the relay was stopped within about a second and so had no time to report it. The record does not show a
  gateway's cable, so there the last good picture may have come up to 1 s after the encoder. A relay that has just decoded
  packets may date a break as late as that without blame, though the figures still count from the soonest that it could have.
- **Down:** a relay serves nothing while dead or paused, nor after a restart until its next row. After a resume its old
  row, or a fall dated within the pause, holds only as far as it can decode.
- **Excused:** while there is no controller majority, an outage does not count if the running plan cannot bring that relay
  the base layer, or if the head-end has been restarted. The 3 s begin again with the majority. A controller back with an
  old or empty disk joins a majority only once one exists without it, or all controllers are up. Each excuse for an outage
  over 3 s is printed beside the verdict.
- A packet is followed until nobody has sent it for 5 s. After that, a relay may send it if it had heard that one or a later one.
- Until 10 s from launch, an access point may wait for its first picture, or have a break that is over by `first_frame`.
- Thinning follows `slots` in `pictures`, but never counts more than some plan gave within the last second.
- A failure may have come up to 1 s after the break that is charged to it. `relays_changed` stops at the next event on a relay
  or link that comes after 3 s, and where failures overlap each change goes to one of them.

## Exit code 3

"Not shown" used to exit 0, so a script took a run at 0.03 of real time for one that had kept every promise. It cannot be 1,
which the contract keeps for a breach. `audit` now exits 3. `run` and `demo` still exit 0: their job was to broadcast, and on a
small machine `make demo` and a systemd unit would otherwise fail at every ordinary stop.

## The finer rules

These are the rules of 0.5.0. Where "The definitions in full" differs, it describes an earlier release.

`ragged-switch` and `running-rows-rise` are breaches only in calm.

- An access point is *reachable* if live, undrained relays and usable links lead to a gateway that is cabled to a live head-end. A *usable* link is uncut, loses at most 20% each way, and is not blocked by bursts for over 1 s.
- A backhaul link must also carry twice the base layer to be usable. In any frames it may carry what its capacity allows, and one more packet. What it carries counts as heard a frame and its delay later.
- An access point is *dark* while it lacks the base layer. Darkness while it is reachable is an *outage*, counted from when the missing picture was due. Pictures that a relay skips to play sooner count as dark too, unless it was restarted or unreachable.
- A *starvation* is a break in the base pictures that reach a relay, even if its buffer hides it. It ends with the picture that begins an unbroken second.
- *Nothing fails* when no fault has happened for 5 s and the delay. A relay is then in *calm* if no packet was lost along its own path shortly before the switch. Maintenance is no fault.
- While nothing fails, an access point may see at most four layer changes a minute that it did not ask for, unless its path lost in bursts or changed its loss.
- Without a controller majority, an outage is *excused* if it needs a new plan or waits for a restarted head-end. Each excuse is printed.
- With two head-ends, so is the time in which the majority, the active one and a gateway or its cable are all lost. And if a successor is lost within 0.2 s of taking over and 1.2 s of the first loss, the 3 s begin again, once.
- None of those is excused while a head-end, controller or gateway is down by its own fault.
- With a majority, a drain or an `apply` has 3 s, even in a rescue. While nobody is reachable an `apply` must still be stored in that time, and must run within 3 s of the air's return.
  An `apply` is also in time if its refusal is on record by then, or if one that replaced it came into force by then. After a refusal the earlier mesh has 3 s, and whoever the refused one removed is owed video throughout.
- An outage just after an order is its fault, unless a failure has just struck that access point's own path or stopped the video.
- A guarantee may be unmet for 6 s and the delay, and an access point behind weak links mostly dark for 15 s. Longer is a breach if the audit finds slots that would have served it.

- A roof with access points must not be switched off for an `apply` that is then refused, and every loss needs a cause in the record (W2036).

These are *not judged*, and are printed with the reason and the access-point seconds:

- an outage just after an order, if something failed elsewhere, or the path lost in bursts or more than the delay surely mends (6% at 2.5 s);
- a long shortfall for which the audit finds no slots, or while something fails, or on a lossy path whose plan gives enough;
- a drain that waits while most controllers say that their disks take no writes. That counts for every access point. An `apply` must be refused instead.

A record of an earlier release is judged by that release's rules, and so with its delay of 1 s.

In `report.json`, each of `not_judged` has its `clause`, `why`, `access_points` and `ap_s`, and each of `source_outages` its `held_s` and `slate_s`. `repeats_per_s` counts the pictures lost for want of CPU. A failure also has `failure` and `dark_ap_s_by_reason`. Its `floor_back_s` is null if the layers never came back, and `relays_changed_by_repairs` leaves out the plans that widen a layer. A frozen share counts however short the reachable time was.
