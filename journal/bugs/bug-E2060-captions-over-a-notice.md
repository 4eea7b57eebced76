# E2060: captions were drawn over a notice, and a small embed clipped it

**Found by** a tester (a model), in a 360x203 iframe with a notice of 497 characters and a caption of 81.

**Causes.** The caption grew upwards out of the shrunken picture. A notice had three sizes, and what did not fit in
the last was left to a scroll bar that phones do not draw. An iPhone's full screen shows only the `<video>`, which had
neither text.

**Fix.** Nothing in the picture is drawn outside it. Notices and the caption each shrink until they fit, down to
10 px, and are fitted again whenever their room changes. Then the picture gives way. What still does not fit has
arrows, and scrolls by itself every 10 s. While the `<video>` is alone on the screen or in a floating window, both
texts are cues in a track of its own.

**Failed attempt.** The first screenshots showed arrows under a notice that was whole, since the two heights are
rounded apart, and the sound's button over the caption. The tests had passed.

**Cost.** In an embed or in full screen the caption is 60 px left of the middle. No iPhone was tried: the cues were
seen in Chromium, with the `<video>` in full screen at 667x375 and 390x664.

**Tests.** `test_e2060_*` in tests/viewers/test_notice_layout.py.
