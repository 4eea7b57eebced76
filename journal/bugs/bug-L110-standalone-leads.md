# L110: four leads in the standalone network

A tester, which is a model, listed them.

- **Fixed.** `setup` again dropped `--delay`, since the option's default hid that it was not given. `test_l110_the_delay_stays` shows it.
- **Fixed.** The page said "Source down" while the only gateway was away, since it judged the source by whether a gateway is fed. With no gateway it now goes by the head-ends. The test is in `tests/standalone/test_page.py`.
- **Fixed.** If all clocks were set back, frame numbers repeated under one key. [That has its own file](bug-L110-frame-numbers-repeat.md).
- **Not traced.** A link was shown as lossy after its interface flapped.
