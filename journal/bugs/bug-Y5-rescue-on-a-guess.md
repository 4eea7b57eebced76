# Y5: a rescue was called with nobody dark, or seemed to end late

**Found by** the first build's outside checker, in seeds 2623001 and 1622003. Both passed later by luck, so they were traced on commit bfa7e87, where they fail.

**Cause.** One for both. The quick call, after 24 frames, counted relays that were only *guessed* to have no video.

| Seed | At the call | Truth |
|---|---|---|
| 2623001, 10% loss in bursts | Four relays said that their base layer was held up, and the 28 beyond them were counted as dark. Three links that bursts had taken for a moment were the "several failures". | Nobody was dark. |
| 1622003, 97 links cut | Eleven live relays were presumed dead, so 87 more links were doubted, and the plan seemed to leave 126 relays out. | The reported links left 3 out, and nobody was dark. |

The second rescue did not end late. It lasted 0.85 s, and began 1.3 s after a failure that standbys and repairs had already borne.

**Fix.** The quick call counts those who say that they are dark, and those whom reported links or rebooted relays cut off. The senders on the lit side of a real failure report it within four frames,
so that needs no guess. Guesses still count for the wait of 1 s, and at once if most of the city is behind unusable links.

**Tests.** The two named Y5 in tests/controller/test_rescue.py. Both fail without the fix.

**Cost.** None was seen. In 48 fresh disasters of 300 relays, played from the same state with and without it, 47 had the same outage and rescues. The other had one rescue fewer, and 0.25 s for 0.86.

**What looked like it.** [F38](bug-F38-returned-through-the-dead.md) and [F39](bug-F39-a-lost-word-of-return.md).

**Not traced.** The row also has a relay that kept to the base layer for 9 s on two nights, which is probably the limit on changes of layer, and a storm's bystanders, which are [F11](bug-F11-rescue-is-not-local.md).
