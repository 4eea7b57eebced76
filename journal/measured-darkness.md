# Real roofs measure their own darkness

[Running totals](running-totals.md) replaced this in 0.6.0.

**Problem.** Without the emulator, the page guessed who was dark from what the controllers believed. That was wrong both ways (bugs/bug-W1587-a-guess-at-darkness.md), and each case had been getting its own rule.

Five relays ran over IP on real processes, with a viewer at four of them. Each figure is one restart, in seconds. The two halves are separate runs.

| Restart of | Viewers waited | The guess | Viewers waited | Measured, mean over the dark roofs |
|---|---|---|---|---|
| The gateway | 1.4 to 1.6 | 0.75 | 1.3 to 1.6 | 1.9 |
| The gateway, after 0.5 s | 1.3 to 1.5 | 0.75 | 1.9 to 2.1 | 2.2 |
| The gateway, after 3 s | 2.5 | 4.3 | 4.2 | 5.3 |
| The head-end | 1.2 | 2.0 | 3.7 | 3.5 |
| A roof with two links | 1.5 | 0.5 | 2.2 | 2.6 |
| A roof with one link | 1.6 | 0 | 2.1 | 2.3 |
| The same, after 3 s | 4.5 | 2.5 | 4.5 | 4.3 |

A gateway's mean includes its own access point, which is dark for longer and had no viewer.

| Option | Verdict |
|---|---|
| A better model, from the exact gap in the feed | Not built. How long viewers play on depends on how far each relay has eased back since its last break: from 0.6 to 2.1 s in these runs. |
| Ask the viewer servers | Most roofs cannot be reached but through the mesh. |
| **Each relay reports a spell's length once it is over** | Chosen. It costs two small facts a spell, and only on real roofs. |

Beliefs now only open a spell, and only once they have outlasted the delay or say that the relay is dead. The measure then settles its length (`operator/spells.py`).

## Left as it is

- A short spell is shown about a second after it happened, for one survey.
- A relay that has booted cannot know when its viewers lost the picture, so the page counts from the first sign. One that starts afresh for want of a gateway is so charged about a second too much.
- Only a relay's last spell outlasts an absence of all controllers.
- A relay of an earlier release reports none, so its spells of under the delay are not counted.
