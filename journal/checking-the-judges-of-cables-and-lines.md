# Checking the judges of cables and lines

The checker is a model that wrote none of the changes. It read each change from 6ef35f1e through 2a248c1d to existing tests, the audit, the outside checker and the simulator.
No benchmark and no cost of the simulator changed. A verdict rests on reading alone unless it names a planted breach. Nobody else has checked the checker's own repairs.

## Too kind, and made strict

| What | How it was kinder | Now |
|---|---|---|
| tests/sources/test_fetching.py | T743's test was written over its eight tests, and over a helper that three files import. | Restored, and passing. |
| The standby's wait, in both judges | A gateway that `apply` had made an ordinary roof counted as lost for ever. | Only gateways of the time count. |
| The same | It lasted while the first head-end stayed dead, even after the successor had been on the air. | It ends with the successor's video. The outside checker takes video for the successor's only from the delay and 1 s after the loss. |
| The outside checker's limit on a takeover's freeze | It judged no takeover while some roof was a former or future gateway. | It goes by the gateways of the time. |
| The audit's arrivals by cable | A new cable's pictures were dated up to a delay before the cable, which shortened a starvation. | They arrive no sooner than the cable. |

The planted breaches are in tests/simulation/test_judges_of_takeovers.py and test_recabling.py. The repaired judges catch them all.
First drafts of the two for the standby failed against the old judges, but the run of the final ones timed out, so the last two rows rest on reading.
About 39% of tests/audit and the outside checker's takeover tests ran after the repairs, with no failure.

**The third hid real darkness.** In simulation, a successor that has aired for 5 s stops when it loses the majority and one of two gateways.
That looks like F19, since it cannot tell this from a split, but the cause was not traced. It has an expected failure under that id.

## Kinder, with reason

- **The 3 s begin again.** The 0.2 s and 1.2 s are as promised. An outage "began with the loss" if it is dated at most 0.5 s before, as elsewhere in the audit.
- **L101, tests/outside/rescue.py.** A storm counts if it stood within 0.25 s of the rescue. The old rule ignored the lease, and a test bounds the new one.
- **W781.** An `apply` that was in force within 3 s has kept its promise, though another followed. The last one is judged as before.
- **W685.** The expected failure asked for no starvation at all, which is not promised. Its successor allows 0.6 s (the old bound was 1.5 s), and forbids darkness and layer changes.
- **test_slow_lines.py.** A standing lag ends with 4 layers, not 1, as a line that is only long should. Counting layers in place of packets no longer sees a repeated packet.
  The failed trial now follows three fills, not one. That is another workload, since one fill is now a dip; its limits stand, and it gains two assertions.
- **Recabling.** A former gateway may stay a root of the rescue, and a new one need not vouch in its first second. Records without recabling are judged as before.

## As strict

- **L110:** silence was one means. The successors forbid a repeated frame under one key, replay a recording, and still ask for silence where no key is left.
- **T482:** 2.5 s in place of 3 s, given the other gateway's reports. Without them it still waits, and the old bound of 5.3 s on that is gone.
- **T662:** the same assertions, through more of the real code.
- **T54:** a killed process replaces a thread, and what is open has an expected failure.
- **W529:** the two older tests lost their kind fixture and ask all that the deleted ones did. Their ratios stand, but the estimate that they compare with rose by 0.1 to 0.2 s, so part of that fix is a longer forecast.
- **F54, F5:** the expected failures are unchanged. **F281:** the old case stays, and passes.
- **F100, F280, F683, F684, T664, T666, W644:** the same or stricter.

## Left in doubt

- Both judges let a pulled cable feed for 0.5 s more. No promise gives that figure, and it was not measured here.
- tests/outside/rescue.py takes every roof that ever was a gateway for one, so after recabling it can misjudge a rescue.
- A test of F684 tolerates `guarantee-not-met` after a 6 s dip. The audit still reports it.

Another model [checked these repairs](checking-the-last-repairs-of-the-judges.md).
