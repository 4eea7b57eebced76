# Notices and captions ride in the base layer

**Problem.** A text had to reach every viewer within 3 s, and any relay that boots later, without costing a relay's wake anything while there is none.

## How a notice travels

| Option | Verdict |
|---|---|
| Flooded like a plan's rows | It would need a second kind of chunk in every relay's table, a way to ask for it after a boot, and a report from each relay. Not built. |
| In the base layer, shown with its picture | It waits out the delay, which may be 10 s. Not built, but it is what happens in a rescue, whose stamps have no bit to spare. |
| **In the base layer, read ahead of its picture** | Kept. It is mended, rescued and carried on backhaul like any video, and a repeat every second serves whoever comes later. |

A radio holds video until it is nearly due. So a bit in the stamp has it hand the base layer over as it comes, while notices stand. Doing that always would have saved the bit, but changed every relay's memory and timing on every night.
With no notice, a wake gains two comparisons and an OR, and each record one test of a flag. With one, the relay compares its bytes once a second, and tells its viewers' server only of a change.

All the notices go as one *board*, in one picture. I first meant to cut it into pieces, but 2,000 bytes are a quarter of a keyframe. The board has its own signature, since the video's comes up to two pictures later.
A withdrawal leaves a notice with no text until the withdrawn one would have ended, so that a relay that was away still hears of it.

Notices end by the wall clock, since air time begins again with each emulated run. Roofs may not know the date, so the head-end turns that into air time.

From the order until the last of old-town's 160 access points showed it took 0.50 to 1.03 s in eight tries, asking each in turn. Three hops from the gateway with no emulator and a delay of 5 s, it took 0.20 to 0.41 s.
In 15 swarm runs with faults, 22 of 23 timed orders reached every lit relay within 0.6 s. The other met a rescue, took 2.6 s to be stored, and 2.99 s in all.

## Who has it

No relay reports that. One that has played the base layer for the delay and a round must have it, and `swarm --notices` checks just that against the relays' own memory. The price is a count that lags the truth by about 3 s.

## The share

I gave notices and captions 2% of the base layer each. Then the viewers' test rig went dark every twelve seconds, for want of room for signatures. That showed that a base of 0.1 Mbps has only 1.3% to spare.
So each now gets two fifths of what the encoder's budget leaves, up to 2%. Charging the encoder would be exact, but a replayed clip cannot pay.

## Captions

They are state, and not events: each language's present line is repeated after every keyframe, and so is a silent language. A newcomer then needs no history, and HLS can list the languages.
The recording keeps them in WebVTT files beside it, since a WebM's tracks must be known before its first picture, and a captioner may bring a language at any time.

## Sound alone

The page connects again to change between sound and picture. That drops what has queued on the thin line, and needs no change of tracks in the browser. The sound goes through the speaker that the canvas already had.
WebKit stayed silent at first, since it starts a speaker only during a tap. The tap that turns sound on now starts one in reserve.

**Not done.** A notice is not drawn into HLS's picture, so a player that shows no subtitles misses it. That needs fonts for every script, and a rendition for each set of notices.

## The rules in 0.5.0

Notices and captions are signed by the head-end, and neither is ever read as markup. A notice's seconds run by the wall clock, except in `simulate`.

| Where | A viewer gets |
|---|---|
| The viewer's page | The text in their language, or else the first one given. It shows within 3 s of being stored, whatever the delay, and stays when the picture goes. In a rescue it can take seconds to be stored, and comes with the picture, after the delay. |
| HLS | A subtitle track with every language, which is the default, and one in each language. It shows as late as the player is behind, and only if that shows subtitles: VLC does once a track is chosen, and mpv and ffplay do not. |
| `/notices/AP_ID` | A JSON list, each with its `text` by language and the `seconds` that it has left |
| `/watch` | Nothing |

A relay that is dark or off gets the notices with its video, since they are repeated every 1 to 2 s, or less often in a base layer below 0.2 Mbps. The command, the page and `notices` in `/status` say how many access points have each.
That count lags by the delay and a round of repeats, since it goes by who has played the base layer for so long. The command exits 1 if some access points lack the notice.

A text has at most 500 characters, and lasts at most a week. At most 32 notices stand at once. Compressed, with the ids that they name, they must fit in 2,000 bytes at a base layer of 0.4 Mbps, so that they take at most 2% of it. An order past these limits is refused.

A source's text subtitles become captions by themselves: one track for each of up to 8 languages, in SubRip, ASS, WebVTT or MP4's text. Subtitles that are pictures, teletext, CEA-608 and those of an HLS source are left out.

A captioner's lines go straight to the head-ends, so they need the page's credential but no majority, and are not stored. A line has at most 200 characters and lasts at most 30 s. Captions take at most 2% of the base layer, so a line that would wait over 2 s for room is refused, and the command sends it again.

The viewer's page shows them in step with the picture, in the viewer's language until they choose another or none. `captions=TAG` or `captions=off` in the link does the same.
HLS has a WebVTT rendition for each language of the page, and for each that has captions when the player starts. The recording keeps them.

An empty `text` withdraws every notice. With `aps`, it takes those access points out of the notices that name them, and one for everywhere stays. An empty line clears a caption.
