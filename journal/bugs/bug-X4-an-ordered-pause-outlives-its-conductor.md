# X4: an ordered pause outlived its conductor

A conductor that joins a show undoes the last one's kills and cuts. But it took a paused node for one that was stopped from outside, and left it so.

Only the keeper knows which it was, so it now resumes those that it paused by order when a new conductor comes. The test is that of [X3](bug-X3-stopped-relays-under-a-deputy.md).
