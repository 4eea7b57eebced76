# W2421: a playing roof whose way up is dead is called dark

**Found by** a tester (a model), with `finds/second-links/playing-roof-reads-dark.py`. **Partly fixed.**

Its viewers got every layer, and the page said "1 of 2 dark". Once the link was mended `/status` took the darkness back, but `lanterncast_dark_seconds_total` kept it, and then left out a real outage of 8.4 s.

**Causes.** The page took any roof without a path for dark, though only the near end had said that it hears nothing. In format 2 it also ignored the roof's viewer server. The counter was the city's peak, so any roof's real darkness paid for another's false darkness.

**Fixes.**

- The counter takes only darkness that is known. A silent roof's time is held back until its account says how much of it was dark. `lanterncast_unheard_seconds_total` has that time as it passes, so a roof that never returns is still in one of the two.
- The counter rises with each access point's own darkness. What an account takes back comes off that access point's next spell only up to 1 s, which is as late as news can be.
- A viewer server that the page can still ask, and that has viewers who get video, overrules a missing path. It does not overrule two neighbours that have lost the roof, since its last word may be 2.5 s old (W2027).
- Darkness that rests on silence alone is given as "dark, or only unheard", and `/status` counts it in `presumed_dark_access_points`.

**What stays.** Where nothing that the roof says gets out, a link that is dead one way, a link that is dead both ways and a roof without power give every other node the very same input. So no count can be right for all three. The script's roof is still in `dark_access_points`, and in `dark_ap_s` until it is heard again.

Calling all three "not known" was weighed and not built. A leaf that loses its power, the commonest fault, would then never be dark or fire `lanterncast_access_points_dark`, and the outside check that a dark roof is listed in 3 s would have to go.

**Cost.** A dead roof's darkness comes into the counter only when it is back. In format 1 no account settles it, so it never does. After a spell whose end was reported over 1 s late, the counter stays above `dark_ap_s` by the rest.

**Tests.** Those named W2421 in tests/standalone/test_tallies.py. The script is still expected to fail in tests/test_open_finds.py.
