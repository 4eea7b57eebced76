# The rescue

## The problem

With 0.2.0's district fallback (fallback.md), 20 of 384 disasters broke promise 4. The cure needed reports from a dark district, a plan, and a
table of hundreds of rows that the same district had to carry, while newer epochs overtook it. Each seed had been answered with another trigger or wait.
A throwaway had shown that a plan fixed at installation, and committed with every epoch, takes all of that off the path. The design is in
docs/protocol.md and docs/controller.md. Outages below are the longest of a simulated run, in seconds, and seeds are those of `benchmarks/disasters.py`.

## A twin for every epoch, or a commit when it is needed

A rescue could be an ordinary commit of a fixed plan. That halves the record and needs no parity, and costs 30 ms. It also waits for a majority, for
an election when the leader is among the dead, and for a store member that takes seconds to rejoin. I kept the twin, without building the other.
The price is that a city with no majority cannot leave a rescue, and that tools which read "the newest epoch" find the twin.

I tried to spare a restarted head-end from starting in the rescue, and found no way that is safe without memory. Its predecessor may have stamped the twin,
and a relay that had sent it would fall. Committing the plan afresh is safe, but waits longer and needs the whole table. A mark in the keeper's memory fails when the
head-end moves to another machine and back. For the same reason every commit's wait covers the rescue's lease: the exhaustive model finds two
epochs in one frame without it.

## When to call

| Rule | Runs | Median | Over 2 s | Verdict |
|---|---|---|---|---|
| Only a relay's own word after 1 s | 40 from 800002 | 1.35 | 9 | Too slow for mass failures: 1.79 against 0.91. |
| Also at once when several failures strike 20 relays | The same | 1.04 | 3 | It calls a rescue when 55 relays of 120 merely restart. |
| The same after 24 frames, judged by the plan that they had | 18 `mass` from 810000 | 0.95 | 0 | Kept. |
| After 24 frames, judged by the newest plan, so that the first repair has its chance | The same | 1.02 | 0 | Lost. |

The first two are in 988c99a, and the last in 4323a16. I expected the last to spare ordinary nights their rescues. On six nights it had the same eight,
each 0.2 to 0.5 s later, and a mean rate of 4.08 Mbps against 4.09. Reports of a mass failure trickle in for longer than a repair takes, so the newest plan is soon stranded too.

A district that comes back is believed to be whole, and in a power cut's waves most of it is still dead. Counting those phantoms would call a rescue at each wave,
so I left them out. Then `loss 800008` broke the promise with 3.05 s: a district returned behind links whose last measured loss was stale, each repair moved the dark
front on, and no single relay was overdue for long. Phantoms now count, but only for a wait of 1 s, and the run takes 1.58 s. On five nights that changed the mean rate by 0.01 Mbps.

## When to end

My first rule waited until nothing had changed for 32 frames. Under loss something always changes, so the city stayed on the base layer for the full 3 s, and
where the rescue's slots could not bear the loss it overtook each ordinary plan that could. Now only a relay's or a link's first news counts, and a relay is overdue
again only after a second of an ordinary epoch. A relay that only the rescue lit called eight in 15 s, until callers were given up along with those that it failed.

Urgent keyframes in the rescue gained 0.07 s at the far end, and delayed the keyframe that brings the layers back by 0.15 s. They give way now.

## The wave

A rebooted relay must measure its oscillator before it speaks, so the time crosses at about three frames a hop, and that is what limits depth. A chain of 60 that reboots:

| Change | Three runs |
|---|---|
| Rescue slots as first fit leaves them, side by side | 3.30, 3.49, 3.34 |
| Spread round the frame, so that one frame's packets give a rate, and the lease is 35 frames and not 63 | 3.16, 3.08, 2.94 |
| And the offset taken from the whole fit | 2.82, 3.07, 2.94 |

The last touches promise 1. The sender's own reading of its oscillator has no noise, so the fit of the difference predicts this relay's reading with a least-squares error
that is known, and it is used only where that bound is smaller. A test compares every order's bound with the true error of what it sent.

Two guesses gained nothing. Keeping tables from taking video's slots made no difference in four runs, and cost 0.2 s in a fifth. Telling the reassembler that no upper layer is coming
changed no figure at all. Ordering the table by distance also went, because a relay may no longer know every row's place: `blip 800007` without a rescue took 2.17 s, against 2.10.

## Alerts that starve the tables

`reboot 850022` with another radio broke promise 1's switch in one frame, 5 s after its last fault. A cut had left one sender with one slot, and its backlog of alerts from 450
rebooted relays filled every packet, so new tables expired in its queue. I first blamed the repeats of those alerts, and then stamps that take turns with notes. Neither cured it.
Floods now go before alerts: only the head-end causes one, and it is short. The repeats stayed quiet, since two other crowded runs gained 0.8 and 1.2 s by it.

## Crowded frames

Where not every relay has a rescue slot, I deleted the fallback all the same. In the 15 such cities among 192 with other radios, 6 break the promise, as 6 did with 0.2.0 under the
cheaper costs of that time. Eight runs that break it, with their outages added up:

| Variant | Sum |
|---|---|
| A backbone, and as many others as fit | 38.6 |
| Left, and not entered, once it is known to miss 20 relays; overdue relays repeat themselves in spare room only | 41.2 |
| One epoch in flight at a time, with those quiet repeats | 36.4 |
| All of these | 34.0 |

They are in 2bf06f6 and 4323a16. None prevents more than one breach, because such a frame has no room for reports either, and pacing would delay every repair that follows a search. Only the quiet repeats stayed.
Choosing the standbys by how few senders their neighbours hear fitted fewer of them and stranded more, 488 against 399. That one was not kept in a commit.

## What a rescue costs, and five attempts to need fewer

An account of twelve nights put 5.7% of the fresh rate down to rescues, more than to anything else. The *episodes* below are 18 runs of a night's power cut or
scattered failure, and the *disasters* are 32 from seed 870000.

| Change | Episodes: seconds in a rescue | Disasters: mean outage, and mean time on the base after the last fault | Verdict |
|---|---|---|---|
| None | 24.4 | 1.10, 1.04 | |
| A relay that reports a picture prolongs it by 8 frames, not 32 | 18.3 | 1.12, 0.78 | Kept. That relay joined a keyframe ago, and has judged its links. |
| And no quick call until some relay says that it is dark | 13.3 | 1.20, 0.84 | Lost. It delayed real disasters by 0.25 to 0.7 s, for about 0.6% of a night. |
| And repairs shun relays that are yet to be heard, with no call for them | 9.0 in the 9 power cuts, against 12.3 | Not run | Lost. Outages stayed at 2.1 s, now with no rescue behind them. |
| No quick call while the newest plan strands nobody | The same rescues | 1.01 against 1.02 on 16 others | Lost. |

The losers are in 5d30460 and c226ef6. The inside of a dead district and of a dark one look alike until the dark one speaks, and it speaks slowly, so every way of
waiting for proof comes out of promise 4's slack. I had also taken the second rescue of a power cut, as its roofs return in waves, for a false alarm. It is not: those roofs are dark for 1.4 to 2.5 s,
because each repair routes through neighbours that are still dead.

The larger gain was not in the rules at all. After one rescue, the upper layers took 0.47 s to reach most relays and 0.9 s to reach all. The record of one trunk showed whole frames of
packets from the middle of the rescue. One relay still had a hole from before it. That hole was filled after it, which made the entire rescue look like a gap, and the requests
climbed to the gateway, ahead of the keyframe. A stopped layer now gives up its holes, and all relays have their layers 0.34 s after the switch.

Two faults came from the independent checker's squalls. Heavy loss alone called a rescue, even on stale reports with nobody dark. It now counts only as "several failures". And a relay that
one rescue had left behind an unusable link could call for no other, even once the link was good: 42 of them were dark for 3.9 s. A relay is now given up only if a rescue failed it over usable links.

A relay that restarted beside a sender had video at once, and then waited up to a second for a keyframe. Now and then it was overdue first, and the whole city paid. The leader now
asks for a keyframe when anybody turns up. With that, and with a listener's turn carrying its reports before the table that it floods, the episodes' mean outage fell from 1.47 to 1.33 s.
I had expected fewer rescues too, and there were 16 against 15.

## A replay that kept a district dark

The independent checker's seed 1613005 broke promise 4 at 35 hops, with 3.26 s. The rescue ran for 0.9 s and lit almost nobody. The first reading was that a dark sender had fetched stale packets.
A trace showed that it was not dark. It had lost its path 0.5 s before, and was mending the gap in time for its own viewers. Its radio sends the oldest packet first, so the 178 dark relays beyond it
got 48 packets that were of no use to them, and then lost two keyframes when the queue was shed.

| Option | All are lit in frame |
|---|---|
| None | 815 |
| In a rescue, the base gives up a long silence, as upper layers do after any repair (kept) | 700 |
| Live video ahead of old packets in the radio | Not built. It would change how every loss is mended. |
| The rescue stays while many say that they are dark | Not built. It treats the symptom, and holds lossy cities in a plan that cannot bear their loss. |

The price is a break of under a second for those whom the replay would have saved. I meant to measure that on 30 disasters, and found after 21 that both sides were the same commit.

## The rules in 0.5.0

Slots that the rescue's senders leave over carry repairs and reports. They go first to masts, since a roof with one link has nobody else to mend its losses. A cluster or network that was set up before 0.5.0 keeps equal shares, until it is set up in a new folder.
