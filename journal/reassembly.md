# When a relay hands a picture over, and what it then claims

**Problem.** Layers reach a relay at different times, and a hole in one may take half a second to fill. Handing a picture over without
its upper layers loses them until the next keyframe; waiting too long loses the picture.

The reassembler waits for a layer only while it could still come: the layer has not passed the picture, has brought something in the last 0.6 s, has
not been called off, and the picture would still be under 1 s old at the next poll. A keyframe waits at most 0.4 s for a layer that is
not yet served, so that hope of a rise does not lengthen an outage by much.

Pictures are numbered consecutively, and media time travels inside the base layer. Numbering them by time would have been neater, but then a
head-end that skipped a picture would look like a loss.

## Dating: two bugs with one cause

A rise is dated when it happens, a fall from when the next picture was due, and rows must rise in time. The first version wrote each row at once
and moved a fall to after the row before it. When a gateway died, upper layers trailed the base, and the fall from 5 to 3 pushed the fall to 0
ten frames past the truth. I patched that by dating a fall no later than any lower layer's could be. Swarm seed 11188 then found the other half:
a keyframe waited 0.4 s for a rise while the base behind it broke, and the rise's row pushed the break 0.37 s late. Both `audit` and the outside
checker had been given an excuse for held keyframes, which hid how common this was.

Now no row is moved. `video/account.py` pencils changes in, lets a fall undo whatever it predates, and writes a row once no fall can come before it,
usually at the next poll. Pictures that were handed over after the next one was due are not claimed. The same lie had a second source: packets that waited
behind a hole were dated from their release, so they now keep their arrival. The excuses are gone, so a record from before this can fail `audit` by those frames.
The price is that a relay killed just after a rise never writes it, which errs against us. Some outages also read longer: a one-frame row for a held keyframe
had cut one of 1.52 s in two (swarm seed 40004 on ab3090a). That happened in 2 of 47 runs.

## A third: when a packet came

Swarm seed 140804 (400 relays) had a relay paused in frame 176 and resumed in 210. The packet that completed its last picture had come by
165 and lain in the radio's inbox. It filled a hole, so it was dated by the frame in which it was read, and the break became 214. `audit` called that
0.04 s, which was only the part after the resume: the date was 0.45 s late.

The radio does not say when a packet came, and there were three guesses. Packets in order took the previous hand-over, but at most one sleep back. Packets out of
order, and all that were flushed when a hole was given up, took the frame of reading. The seed showed only the out-of-order path, but a test with no loss at all
fails too: "at most one sleep" is as false after a pause. It mostly went unseen, because its late row fell inside the pause. Now a stream has one date, that of the previous
hand-over. Stamping packets in the radio would be exact, but it would break up the runs that keep a relay cheap.

| 400 cities of up to 30 relays, 12,270 resumes, 0 to 50% loss | Runs that fail `audit` | Claims that outlast the next picture's due frame | Mean layers served |
|---|---|---|---|
| before | 2 | 6 | 2.250 |
| after | 0 | 0 | 2.247 |

## Who waits, and for what

Never waiting cannot work: a layer that trails the base can only join if the base waits for it once. So I logged every wait for a rise, on 6 generated
cities for 40 s (festival, storm, up to 2% loss) and 41 swarm seeds, and tried rules for giving up on the log. On the cities, of 703 rises and 30 s of waits that led to nothing:

| Give up when | Rises cut short | Vain waiting left |
|---|---|---|
| the layer is 0.15 s behind the keyframe | 1 | 10.5 s |
| it could not catch up within 0.4 s | 1 | 19.4 s |
| it has been silent for 0.08 s | 43 | 2.7 s |
| it has been silent for 0.16 s | 2 | 0.5 s |

I had expected lag to tell best, but nearly all vain waits were for a layer that had just been switched off. Silence is measured against the base, so that it
does not depend on how long a relay sleeps. In the swarm that rule cost 37 of 904 rises, mostly just after a break, when every layer has been silent; so there it counts from
the keyframe. Run again on all 47:

| | Waits that got their layer | Vain waits | Worst-served, six cities (Mbps) |
|---|---|---|---|
| before (806b633) | 2,385 | 325, 69 s in all | 4.661, 4.803, 5.628, 4.481, 4.903, 5.362 |
| after | 2,384 | 79, 7.5 s | 4.663, 4.803, 5.626, 4.481, 4.903, 5.367 |

The waits that remain, for a rise or for a served layer that has stopped, froze even viewers of the base alone. A picture that has waited 0.1 s is now also offered
early, with the layers that it has, and each viewer takes it then if it could use no more. Only watched relays pay for that. Offering at once would go through
every viewer twice for most pictures.

## Cost

It counts bytes and reads one header a record: 0.7 µs a packet frame by frame, and 0.35 µs in batches of eight frames.
