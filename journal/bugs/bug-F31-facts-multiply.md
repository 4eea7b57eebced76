# F31: under any loss, reports multiplied on their way, and one failure called a rescue

**Found by** a developer, while measuring whether single failures stay local ([F11](bug-F11-rescue-is-not-local.md)).

**How it showed.** In a grid of 120 relays with 1% loss, one trunk relay was killed. The repair ran after 0.5 s, and only one access point was ever dark.
Yet the whole city went into a rescue 1.8 s after the kill. The leader still held 20 relays to be dark, which had been lit for 0.8 s.

**Cause.** On a lossy link a radio sends each fact twice or more. The copy went to the back of the queue, and the next radio knows only the last 61 facts or fewer.
So behind a crowd of others, a copy was often taken for news, and copied again. About 250 waiting alerts became 880 in 0.2 s, queues overflowed, and the relays' word that they were lit was lost.

**Fix.** A fact is not sent again if eight or more wait behind it. Facts that *joined* a queue of that length already had no copies. The same kill now has at most 200 alerts waiting, and no rescue.

**Not built.** A larger memory of facts. It would also drop every fact that has been round a passing loop, of which some now get through.

**Test.** `test_f31_copies_of_a_crowd_of_facts_do_not_multiply_on_their_way` in tests/air/test_mac.py. Without the fix, 72 of 64 arrive.

**Cost.** The first few facts of a crowd lose their copies. Their relays repeat them, as they do the rest.
