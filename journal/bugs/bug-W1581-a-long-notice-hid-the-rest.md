# W1581: on a phone, a long notice was cut off and hid the picture, the captions and other notices

**Cause.** Notices lay over the picture, which is 200 pixels high on an upright phone.

**Fix.** They stand above it, and take the room that the screen has left. Then the picture gives way, then their letters shrink, and only then do they scroll.

**Test.** `test_w1581` in tests/viewers/test_texts.py, in Chromium.
