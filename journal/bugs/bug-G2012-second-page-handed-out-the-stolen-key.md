# G2012: after a change of key, a second page put the network back under the stolen key

**Found by** a tester, a model, on real roofs over IP.

**Cause.** A page took any digest but its own folder's for an older file. Nothing told it that its folder was the one behind.

**Fix.** In format 2 each roof states the serial of its newest key. A page whose folder has only older keys writes no site file, lists none as due, and says what to copy. It marks its folder, so that `setup` there is refused too. Once `keys.json` has come, it writes every file by itself. The design is in journal/which-key-is-newer.md.

**Cost.** Each roof says one more fact every 10 s. A key that replaces another has 192 random bits in place of 256. A thief can state a false serial, and so keep pages from writing files until the key has changed; `setup --new-key-at` and the orders still work. In format 1 roofs cannot state it, and only the manual's step of copying `keys.json` helps. So it is for `setup` in a folder where no page has run since the change.

**Tests.** Those named G2012 in tests/standalone/test_any_page.py.
