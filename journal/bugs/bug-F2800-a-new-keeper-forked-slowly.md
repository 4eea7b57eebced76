# F2800: after a keeper was killed, its relays came back too slowly

**Found by** a tester, a model, with one `kill -9` of `lc relays:N` in a city of 1,320 relays. Seven kills of seven left viewers dark for 3.4 to 5.1 s, which breaks promise 4. Killing the same 165 relays, and sparing their keeper, cost about 2 s.

**Cause.** The first keepers are forked before the command loads the compiler, the conductor and the record. A successor was forked from the command as it was by then. It had 240 MB in place of 61, and its 165 forks took over 3 s in place of 1.2.

**Fix.** Once the keepers have started, the command forks a *fork server*, which stays small and starts their successors. It does so by way of a process that ends at once, so that the command adopts the new keeper and tends it like any child.
If the fork server has died or does not answer within a second, the command forks the keeper itself, as before.

| The tester's script, three kills each | Forks, s | The keeper, MB | Viewers waited, s |
|---|---|---|---|
| Before, as the tester measured it | 3.1 to 3.7 | 237 to 252 | 3.7 to 4.1 |
| After | 0.9 to 1.0 | 61 | 1.6 to 1.7 |

That was on cores with little else to do. With 2,000 relays on overloaded ones, where the air ran at 0.24 to 0.47, one killed keeper still cost its viewers 5 to 8 s by the wall clock, and all eight cost outages of 4 and 7 s. So can hundreds of restarts on few cores (Y3).

**Not built.** `clone` with `CLONE_PARENT` needs no process in between, but the C library would not know of the fork.

**Cost.** One idle process for each command that runs relays. It shares its memory with the keepers.

**Test.** tests/machines/test_fork_server.py.
