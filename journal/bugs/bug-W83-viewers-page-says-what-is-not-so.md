# W83: the viewer's page said four things that were not so

**Found by** an independent tester, a model.

| It said | Cause | Fix |
|---|---|---|
| "Too slow", long after the link had recovered | The wait between measurements doubled up to 64 s. | It stops at 8 s. |
| The top rate, over a frozen picture | The page was redrawn only when a message came, and a stalled link brings none. That lasted until it reconnected, after 3 s. | It is redrawn by a timer, and a picture is frozen after 0.75 s. While more still comes than the link carries, it says "Catching up". |
| An embed, for `?embed=0` | It looked only for the key. | `0`, `false`, `no` and `off` mean no. |
| VP9, for `?codec=h264` | Unknown keys were passed over. | Another codec or format is refused. Other keys are still passed over, since shared links pick some up. |

**The trade-off.** On a modelled link of 1.6 Mbps that recovers at 14 different moments, the page found that out after up to 65 s, and now after up to 11 s. Padding on the slow link rose from 0.04 to 0.15 Mbps.

**A failure on the way.** With more measurements, three modelled links with a round trip of 100 ms queued pictures for 570 to 740 ms, past the page's margin. A test whose first padding waited behind a keyframe took that for the round trip,
and asked for too much. The page now keeps the least round trip of the whole connection.

**Tests.** Those that name W83 in `tests/viewers`.
