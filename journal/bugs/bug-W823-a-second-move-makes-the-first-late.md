# W823: a second move of the only cable makes the first late (open)

**Found by** a tester, a model. With moves under 2 s apart and nothing failing, `run` sometimes exits 1 with `apply-not-in-force`.

**Cause.** Not traced. Three moves at each of five spacings, from 0.4 to 1.7 s, did not show it in the simulator, so it has no test yet.
