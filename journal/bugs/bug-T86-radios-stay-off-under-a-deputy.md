# T86: radios stay off under a deputy

The outside check's H1. If the conductor had silenced a machine's radios, because its keeper was late, and the air's machine was then lost, they stayed off until the air's command joined again.

A deputy switches on each radio that a shard names, but shards named theirs only to a new conductor on the air's own machine. They now name them to every hub whose conductor is new. A relay that was really stopped then held the air for 2 s, until [X3](bug-X3-stopped-relays-under-a-deputy.md).

Test: `test_a_deputy_switches_on_radios_that_the_lost_conductor_had_silenced`, which waited in vain before. A first version passed without the fix, since it ended the air before the shard had joined again.
