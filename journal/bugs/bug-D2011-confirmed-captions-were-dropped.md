# D2011: confirmed captions were dropped

**Found by** two testers (models). Of 200 lines from two pages, all were confirmed and 40 reached nobody. And when an
editor saved a recording's caption file, all later lines went to the unlinked file.

**Causes.** Each page guessed at the head-end's queue by its own lines alone, and the queue dropped its oldest.
Nothing came back on the line, so a takeover or an outage lost lines too. The recording checked only its WebM.

**Fix.** The head-end answers: a line is waiting, aired or refused. A page asks again every 0.2 s, so a successor
takes over a line that its predecessor held, and it confirms only what has gone with a picture. The page's own
guess is deleted. A caption file that is deleted, replaced or of another size is given up, its language goes on in
the next free name, and the page says so.

**Cost.** `POST /captions` takes until the next picture, so one captioner can send 30 lines a second. A line that
was aired just as its head-end died may be aired again. In format 1 the head-end may be 0.5.0, which never answers,
so there a line with no answer in 0.2 s is still confirmed.

**Tests.** `test_d2011_*` in tests/web/test_captions.py and tests/head_end/test_captions.py. W1582's test of the
page's guess was replaced by one of the head-end's refusal.
