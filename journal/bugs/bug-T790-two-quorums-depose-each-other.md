# T790: two deputies, each with a quorum, deposed each other without end

**Found by** a developer, a model, who followed up one sighting on starved cores, of which no logs were kept.

**How it showed.** On virtual machines, with five controllers and the air's machine off. One deputy reached the head-end and its own shard, the other its shard and the controllers, and one controller reached both. They took turns for as long as the cut lasted.

**Cause.** [T608](bug-T608-no-deputy-without-controllers.md)'s fix added a second kind of quorum, which need not meet the first. Each side elected its deputy, and the voter that heard both carried the newer term over and deposed the other.
That takes a voter besides the two quorums. With three controllers there is none, so this did not cause a sighting in such a cluster. [T791](bug-T791-spent-wishes-elect-again.md) can.

**Fix.** Each hub tells its voters how much of the show it serves, and they tell every seat. A deputy that reaches less claims nothing, so the air comes to rest on the side with the head-end.

**Can two run the air at once?** Yes, as before T608: a hub that is cut off plays on, and so does each side of a clean split. A shard has a line to one hub at a time, so no relay is in two airs, and one that changes airs waits out its leases.

**A wrong guess.** The first test showed each term claimed twice. That was the hub repeating its deputy's claim.

**Tests.** Those named T790 in `tests/air/`. One draws who hears whom at random. Of 2,000 draws all came to rest, and without the rule the 1,802nd did not.

**Cost.** Votes and claims have one more field, so all machines need the same release.
