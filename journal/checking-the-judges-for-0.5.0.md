# Checking the judges for 0.5.0

The checker is a model that wrote none of the code. It read each change since ad918de5 to the audit, the outside checker, the fault generators and existing tests, and ran only single tests.

## Weaker

| Change | What was done |
|---|---|
| Two tests of the encoder left out the signatures' bytes | They run both ways. Three cases fail: [Z1620](bugs/bug-Z1620-signatures-push-two-quality-tests-over.md). |
| HLS lost its test on arbitrary arrivals | It has two successors. Keeping to the clock failed, and [Z1621](bugs/bug-Z1621-hls-drifts-from-the-clock.md) was fixed with the test unchanged. Of 500 other random stories one still spreads over 1.9 s against 1.5, by a late first segment. After the first, the most is 1.4 s. |
| T101's stopped transcoder could pass on segments from before the stop | It must now play a later one, and does. |
| A new file of playout tests overwrote the old one | It was caught before it landed. The old tests pass, and are kept. |
| HLS tests wait longer for a request and a first playlist | Left. Those limits are of wall time, which tests must not measure. |
| FFmpeg may complain that it cannot play the subtitles | Left. Any other complaint still fails. |
| A cut-off relay is looked for on the page after 1.5 s, not 1 s | Left. The page was meant to change, and W1585's test fixes the new moment from both sides. |
| F1360's expected failure moved from a simulated town to a plan made by hand | Left. It is now strict, and the town keeps its ceiling of three bystanders, over a longer run. |

## As strict, or stricter

- **The audit** and the outside checker pass over notices, which thereby excuse nothing.
- **The outside checker** takes off the signatures' bytes by its own constants, with the same tolerance.
- **The simulator's costs** are unchanged. So nothing is charged for signing.
- **The faults** were moved between files, which was compared function by function. Loss that is dated ahead is the same loss, and the air draws it from the same numbers. The swarm gained a judge of notices.
- **F11** asked for over 1 s of starvation only to show that a patch was needed. It now asks for the patch itself, and its demand on the far side of town stands.
- **F1203, T1381, W1380 and S3's loading** were expected failures, and must now pass. The compiled codec is held against the former one.
- **The step thread's** assertion is as exact as it was, for the new behaviour.
- **Tests that went with their feature:** stand-in gateways, which no release wrote, the transcoders' permits (W260, and half of T117), and the refusal of `apply` without the emulator.

## Signed video

Reading found no way for unsigned picture, sound or caption bytes to reach a viewer, given a site file with the key. No forgery was run. Three things lie outside the signature:

- With a site file from before plans were signed, any signature passes.
- A picture's ladder is not signed. It only sets the rates that the viewer's page states.
- Ten zero bytes stand for no layer and for no pictures. That target never changes, so a forger has unlimited time for it, and not a few seconds. It still takes about 2^80 hashes.
