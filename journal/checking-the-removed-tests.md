# Checking the tests that went with the old transport

The checker is a model, and wrote neither the transport nor these changes. It compared the names of all tests in 84ce0e3 with those of this round, and found 186 gone.
It matched them with successors **by name and by [their author's list](tests-of-the-new-transport.md)**, and read few bodies. So this finds what has no successor, and not every successor that asks less.
Those of the testbed, the maps, the sources, the head-end and the store were not matched.

## With no successor

| Gone | Verdict |
|---|---|
| Codes over spans, followers, repeats, early offers, a gap's guessed cause, and a calm sender's thinking | The mechanisms are gone. No promise rested on these alone. |
| Six in the planner: more slots at each hop of a long path, room to catch up, a child that hears two senders, a way that is too lossy, and two on plans that loss has made late | They served a picture that had 1 s. The contract's delay outdates them at 2.5 s, but **not at `--delay` 1**, where F54 is open. |
| "A link that may only seem unusable keeps a spare slot for the base" | The same doubt now arises at 60% loss, and nothing guarded it: [F283](bugs/bug-F283-a-link-that-is-only-just-weak.md). |
| Those of `test_restraint.py` that allowed no pattern of breaks over four changes a minute | **Kinder than the contract**, which frees only paths with bursts or changing loss. Z103 has this, and [F280](bugs/bug-F280-layers-flap-on-a-thin-line.md) is a case that gets through. |

## Old tests, run on this round's code

Ten in the planner and the simulator still ran. Two passed, and one is an expected failure.

| Failed | Why |
|---|---|
| "A single failure changes few rows": 24, for at most 10 | Its successor asks that only of a repair made in a hurry. **It is kinder**, as in Z104. |
| Loss that outgrows the slots leaves the others steady | K12 |
| Two on links that are not usable | The clause on weak links outdates the first. The second demanded that a base layer cost a slot. |
| A way of 30 hops at 6% loss is cut short | As above, for the delay |
| F15, with a gateway away | Not traced. F15 is open. |

## Three changes to the judges

| Commit | Verdict |
|---|---|
| 52ba028a | It only adds doubts. A starvation that is under way at a join, and that the buffer hides, gets none. |
| d3a8f369 | Stricter, by a second. Its deadline still stopped in a rescue, which [W100](bugs/bug-W100-clocks-that-stopped.md) has mended. |
| 1e095fd3 | Right for the product of its day. Since D111 an ordered guarantee outlasts any file, and the audit follows that. |
