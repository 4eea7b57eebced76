# Recording the show

An operator had no way to keep the show, but to point ffmpeg at `/watch`, which counts as a viewer and records the mesh's losses.
The recording had to survive a kill, and its disk was not to be able to stop the broadcast.

## Where it is written

| Option | Why not, or why |
|---|---|
| A viewer at a gateway | It changes the ask, and loses what the gateway loses. |
| The air's machine | One file through every takeover, but 4 Mbps more on the head-end's line, and the air is the emulator. Not built. |
| A thread of the head-end | A thread that is stuck in a frozen disk keeps a killed head-end from ending, and its keeper waits for that before it restarts it. Not built. |
| **A child of the head-end, in a process group of its own** | Nobody waits for it. It took 0.26 s of CPU in 27 s, and 6 MB of its own. |

The cost is a file for each time on the air. One writer for all lives of a head-end would have spared some of them, but not those of a takeover between machines.

## How it survives

The first plan was a live WebM, with the index and the length added at the end. But a keeper ends every node with SIGKILL, even at a clean end, so the writer would have had
to outlive the run, and a power cut would have left a file in which browsers cannot seek. So the file has no ending at all: the index has a fixed place at the front (128 kB), and three small writes
after each picture bring the lengths up to date. When the index is full every other entry goes. Its entries are 32 bytes and aligned, unused ones being `Void`, so that no torn write breaks one.
ffplay, mpv, Chromium and Firefox all play and seek in such a file with its last 100 kB cut off.

Gaps are closed by counting sound packets, and each picture keeps its offset from its own sound, so the two cannot drift apart.

## On a real disk

A cluster made by `setup`, of three relays on two cores, recorded to a 60 MB ext4 image.

| Done to it | Result |
|---|---|
| `fsfreeze` for 42 s | Reported in the head-end's log after 5 s. Nobody was dark, and the same file went on after the thaw. |
| The head-end killed during a freeze | It was back with an outage of 2.03 s, and its new file had all that it had aired since. |
| Filled by `dd`, then freed | Reported within a second, and a new file began 1.5 s after there was room. |
| SIGKILL to the whole command | The file ended within 0.1 s of the kill. |

With three relays on two cores, a restarted head-end's outage was 1.56, 1.37 and 1.33 s without a recording, and 1.29, 1.61 and 1.36 s with one.

A recording that ran until `ENOSPC` would stop a controller on the same disk, so it leaves some room.

## The rules in 0.5.0

A file that reaches a limit of size, such as 4 GB on FAT, loses no picture at the seam. The file can also be played after a kill.

The writer is a process of its own, so a full, frozen or failing disk stops only the recording. The operator's page says what is wrong, and the recording resumes by itself.
A file that is deleted or emptied is reported too, and another begins at once.
About 25 s of pictures can wait in memory. It leaves 1 GB free for the store, or a twentieth of a small disk.
