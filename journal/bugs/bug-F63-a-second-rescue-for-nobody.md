# F63: a second rescue, with nobody dark

On real processes, two controllers were killed 0.1 s after a rescue had ended. Another began 0.5 s later, though every relay had video, and it lasted until there was a majority. The test of the alerts caught it in 2 of 3 runs of the whole suite, and in none of 142 runs by itself.

## The cause

A radio drops a fact that it has lately had from the same neighbour, and knows it by a hash. The hash began as `basis ^ sender`, and FNV-1a's first step XORs the first byte in, which is the fact's origin. For a relay's own fact the two cancel. So two neighbours that said the same in one frame had one hash: the second was acknowledged and dropped, and so was each repeat.

That is just what happens when video returns to a district: all say "lit" in the same frame. The controllers went on believing that some were overdue, and three such relays are "many" in a mesh of six. The same loss hid links that failed together.

The sender now has a step of its own. Test: `test_f63_*` in `tests/mac/test_facts.py`, which failed in all four cases before.

## How it was found

Logging the alarm showed nothing, since the alarm was rare. Logging its ingredient, any belief that a lit relay is not lit, showed it in 9 of 28 runs. A log of each fact where it is said and where it is collected then showed one relay's word lost four times running, over one clean hop.

## Wrong guesses

- That a head-end which begins to watch did not know of the last rescue. That gap was real and is closed (`tests/head_end/test_alarm_after_a_rescue.py`), but it was not the cause. It was inferred from the record's timing, and 38 quiet runs were taken for a cure.
- That a gateway's reboot still counted as a failure of most of the city.
- That the new head-end's jump in packet numbers left a hole which made relays call themselves dark.
