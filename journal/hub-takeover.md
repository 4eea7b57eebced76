# A new hub (T85)

The hub's death ended the run, and every viewer was dark for 10 to 14 s. Since [districts](districts.md) it holds no radio and no row: only the frame number, the batches and borders on their way, and the scenario's commands that wait.

| Option | Verdict |
|---|---|
| Everybody joins again from the recorder's snapshot | Every relay is paused on record, and on one machine every radio loses its video. |
| A standby that is sent all that the hub hears | It doubles the hub's work in every frame, and still has to settle the frame in which the hub died. |
| The new hub asks who is furthest on, and the rest join again | Built first, since it costs nothing while the hub lives. The guess was that a hub seldom dies while it hands out a frame. But the second of the first two real kills left the recorder a frame behind, probably since a hub that wakes a shard loses its core to it. |
| **The same, with a log in shared memory that is written before each frame is sent** | Chosen. Nobody is left behind. It costs one more copy of each frame, and cannot move to another machine. |

The conductor says which frame it last heard of, and gives its unconfirmed commands again. Each replica says which frame it has reached, and repeats its last five frames' words.
The tests kill the hub before, amid and after handing out a frame that carries an event.
On six relays the air then stood still for 0.06 to 0.12 s, with no outage and a whole record.

The loss of the air's *machine* still ended the run. [Deputies](deputy-hubs.md) cured that, and replaced the log.
