# F61: a cut goes unreported for seconds, and relays switch late

**Open.** It is of F32's kind, and breaks promise 1. The disaster `loss` 895020 with `--radios` has 31% loss for a second, and then cuts 156 links. Five seconds later the leader still believes in one or two of them, and
its plans feed senders over those. Listeners then lag an epoch in what the audit counts as calm. It has shown in three builds, with one, two and four districts, and a frame's difference hides it.

Two causes are suspected, and neither has been cured.

- In one trace, both ends had called the link down, and their alerts took over 2.5 s to cross a crowded rescue. A sender with one slot and a backlog gives alerts no slot, and its stamps do not give way to a queue of notes.
- A link between two listeners is judged by their turns, and after heavy loss that takes seconds. It is not judged sooner when a plan makes one of them a sender. This one is only from reading the code.

Test: the first case in `tests/simulation/test_backlog_in_a_rescue.py`, which was written for F60 and until then allowed only breaches of promise 4.
