# W1382: without the emulator, the source is blamed for a head-end that waits

**Found by** a tester, which is a model, on a network over plain IP. The page's log said "Source down" after the head-end was killed and restarted at once, after both gateways were killed, and during the wait that follows a changed mesh.
With both gateways killed and one restarted, it also listed the other's cable as cut. When the active head-end and a gateway were frozen together, it charged the takeover's 0.8 s to a backhaul link that was not cut.

**Cause.** In each case the page named a cause that no node had reported.

| It blamed | Because | Now |
|---|---|---|
| The source | No gateway had video. | Only a head-end's own word blames a source. Otherwise the page says "Head-end feeding no gateway". |
| A dead gateway's cable | Plans take a silent gateway to be on the air while no neighbour has missed it. | Its cable is cut only if it has spoken through another gateway since. |
| A frozen gateway's link | Its links count as down after 0.16 s, and the survey called it dead only after 0.5 s. | The survey uses the leader's own judgement. |
| A restarting controller's cables | The page counts a node as live for 2 s after its last word. | Nothing counts against the cables of a node whose word is overdue. |

**Tests.** Those named W1382 in `tests/standalone/test_page.py`.

**Left.** An ordinary relay that dies is shown as cut links until all its neighbours have missed it.
