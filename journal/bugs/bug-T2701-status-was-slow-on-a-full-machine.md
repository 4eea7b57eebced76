# T2701: `/status` could take over 5 s on a full machine

**Found by** the timed comparison. With 4,000 relays the benchmark's meter read nothing in three runs of six. On 14 cores beside other work I saw answers take 1.5 to 5.6 s.

**Cause.** The speed work raised the conductor's main thread over the relays, and on purpose left its other threads behind. The page's thread then waited four times as long for a core as it ran, often while it held the interpreter that the conductor needs.
An answer takes it about 0.2 s, since that city's `/status` lists 15,690 lossy links in 3.2 MB. And the meter took one answer that was over 5 s late for the end of the run.

**Fix.** All the threads that the conductor starts have its priority, and it is the parts that it starts again which give that up. The list of lossy links takes 98 ms in place of 127. The meter waits for a minute, and prints how long answers took.

One run of 4,000 relays changed the priorities every 8 s, while other work held its air at 0.3 to 0.7 of real time:

| The page's thread, and the front port | Answers | Median, s | Slowest, s |
|---|---|---|---|
| Nice 0 and 10, as it was | 11 | 2.8 | 7.2 |
| **-7 and 10** | 13 | 2.3 | 3.8 |
| -7 and 0 | 13 | 2.3 | 4.0 |

So the front port keeps its low priority. With the air at 0.8 to 0.98 on 14 cores, answers now took 1.4 s typically and 3.0 s at worst. With 2,000 relays they took 0.4 and 0.8 s.

**Left.** That is still slow. The page waits up to half a second for a conductor that is behind the air, and then works the whole list out anew. An older answer would be quick, but no answer may be older than its question.

**Cost.** On a full machine the page's sums now come before relays, and can take up to a core from them.

**Test.** `test_t2701_...` in tests/air/test_priority.py.
