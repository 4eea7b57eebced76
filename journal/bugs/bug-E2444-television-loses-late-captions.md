# E2444: a playing television lost captions that began later

**Found by** a tester (a model), with `finds/second-viewers/television-loses-late-captions.py`.

It was what remained of E2061. A television got 3 of 3 French lines, and then 0 of 3 German ones. After its roof restarted it got no French either.

**Causes.** An empty track took the first lacking language that was ever heard, however long that had been silent. Only the server's memory knew which languages a player had been offered.

**Fix.** The addresses of a player's subtitles carry the languages of its index, so any server knows them. Each segment takes a lacking language that has a line in it. Of several it takes the first, unless another's line began over 3 s later, since a typed line stands for 30 s after its captioner has gone on in another language.

**Not chosen.** Showing every lacking language would stack up to eight lines on a film.

**Cost.** The subtitles' addresses are longer. A first line that follows one in another language within 3 s is taken for its translation, and left out. A player that started under 0.5.0 has no languages in its addresses, and gets no late captions until it starts again.

**Test.** Those named E2444 in tests/hls/test_televisions.py.
