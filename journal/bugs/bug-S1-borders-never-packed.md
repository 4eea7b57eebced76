# S1: the air was slow under a deputy

On 21 machines, metropolis-2k ran at 0.8 of real time once a deputy had taken over. There were two causes.

Borders were meant to travel deflated between machines, and the journal said that they did. But the hub never set the flag that asks for it, and no test looked at a line. With sixteen shards it took in and sent out 0.7 MB of borders in every frame.

And each frame waited for its borders to go to the deputy and back. The deputy now has a copy of every district beside it ([deputy-hubs.md](../deputy-hubs.md)).

Tests: `tests/air/test_far_borders.py`. Without the flag the first sees borders of 6,000 bytes, and without the copy the second gets a frame in 2 s.
