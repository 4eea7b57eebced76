# Resending over the cables

**Problem.** The delay hid a break of a radio link, but not one of a gateway's cable, since nothing kept what the cable had lost. Two head-ends had two resends of their own, for breaks of up to 0.3 s.

**Decision.** Each report names the newest feed and the latest gaps. The head-end keeps what a gateway has not spoken of, and what fell into a gap joins that gateway's *arrears*.
Those go base layer first and then oldest first, at one packet a frame more than the layers' slots. Both older resends are deleted. Upper layers also wait there while feeds are overdue ([F24](bugs/bug-F24-thin-line.md)).

| Option, weighed on paper | Why not |
|---|---|
| Leave it to TCP | A connection ends after 2 s, drops what backs up, and cannot send round by the standby. |
| Send all that was missed at once | 1.5 s is over 1 MB. Stamps would queue behind it, the line would look thin, and the air could not carry it any sooner. |
| Make up a break of any length | Past 0.7 of the delay it comes too late, and holds up what follows. |

**Result.** In the simulator, with five layers, no viewer loses a layer in breaks of 0.3 and 1.45 s, with one head-end or two, or with a second gateway. The arrears of 1.1 s were paid in about 4.5 s.
In the same town a radio link's break of 1.45 s cost the top layer for 2 s.

**A wrong guess.** I expected the radios to take late packets as they take repairs. Past about 1.2 s they took the gap for a new head-end's jump, spliced it out, and refused what was resent. Only a longer jump may be spliced.

**Not covered.** A gateway that restarts knows of no gap, so nothing is resent to it.

## The rules in 0.5.0

A gateway's line should carry all the layers. When it fills, video waits at the head-end and is sent as the line clears, the base layer first. So the usual delay hides a dip of up to about 1 s.
The base layer is skipped only if it has waited for 0.7 of the delay. With headers it needs about 0.55 Mbps.

If the line keeps filling, viewers fall to the base layer. The head-end then tries one more each second, which the gateway keeps off the air.
Viewers get those that fit all at once, when the line has borne them for 3 s. The rest are tried again every minute. After a second fall in a minute, layers wait until that leaves viewers at most four changes in it.
A guarantee does not wait for that, and makes the first tries come sooner. So a third fall is a fifth change for the viewers of its relay.

The page and `/status` call such a line `thin`. One that carries everything, but over 12 frames late, is `far`, and every change of plan then takes that much longer. While every line is full or overdue, a change of plan waits.
