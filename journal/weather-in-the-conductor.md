# Weather held the air up

## The problem

On 32 quiet cores metropolis-4k kept a factor of 0.989 on clean links, and metropolis-2k only 0.927 on fair ones, with 12 cores busy. I had expected the shards' repairs to be the cause. Each took 0.44 of a core.

A factor of 0.98 over 5 s allows one stall of 0.1 s. The air may run only 0.05 s past an event that is due, and a festival has events in every frame. So any long turn of the conductor's loop is such a stall.
The machine at hand lost a fifth of its time to its host, so wall times showed nothing. Logging every callback that took over 25 ms *of its thread's CPU time* did, in one run.

| Where | What | Cost on that machine | Cure |
|---|---|---|---|
| Conductor | Each change of loss copied the loss of all 10,000 links. A squall is 1,000 changes in one frame. | Not timed alone. The longest turn, 257 ms, was the festival's first frame. | The copy is made when somebody asks for it. |
| Conductor | Each change was a line of the log, and each line woke the thread that empties the log. | Not timed alone | A frame's changes share one line. The record still has each. |
| Leader | The survey for the page judged all 20,000 directions of links, twice a second. | 80 to 170 ms each time | Only those that were measured again are judged again. |
| Head-end | Full collections of its beliefs about links | 50 to 70 ms | They are rarer. |

The leader's pauses did not hold the air up. But on 21 machines the lead changed 19 times in 110 s with nothing wrong. So three more were shortened.

| Cost before | Cure |
|---|---|
| Up to 127 ms to read a planner's result, which repeated its whole job | The controller keeps the job, and the result only refers to it. |
| Every link was sorted again whenever one's standing loss moved | Only those that moved are worked out again. |
| Up to 120 ms for one collection of 200,000 young objects | Small collections, and rows and facts are not tracked at all. |

Afterwards a squall took the conductor 45 ms, in a rig without the page's thread. In 16 s of the festival the controllers had 19 turns of over 25 ms, and one, of 96 ms, was over 60. Before, 24 s with a leader's death had about 200.
A simulated festival of old-town on real links gave the same record, byte for byte. The 6,000 events of a festival's first frame still take 0.2 s.

## Not built

- Letting the air run further past a change of loss or of viewers would hide any such stall. But it would carry out a scenario less exactly.
- The page's thread shares the conductor's interpreter. `/status` takes it about 0.1 s on lossy links, and meanwhile the conductor runs at half speed. A process of its own would end that.
