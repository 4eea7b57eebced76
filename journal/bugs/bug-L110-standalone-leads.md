# L110: four leads in the standalone network (partly open)

A tester, which is a model, listed them.

- **Fixed.** `setup` again dropped `--delay`, since the option's default hid that it was not given. `test_l110_the_delay_stays` shows it.
- **Fixed.** The page said "Source down" while the only gateway was away, since it judged the source by whether a gateway is fed. With no gateway it now goes by the head-ends. The test is in `tests/field/test_page.py`.
- **Open.** If all clocks are set back, frame numbers repeat under one key. A gateway that waited instead would bring back S3's darkness, so the cabled nodes need to agree on an offset. The expected failure is in `tests/field/test_rooftop.py`.
- **Not traced.** A link was shown as lossy after its interface flapped.
