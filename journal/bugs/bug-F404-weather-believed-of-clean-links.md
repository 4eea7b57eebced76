# F404: one district's storm is believed of clean links

**Found by** a tester, a model, on real processes. Ten of 14 links lost 70%, and roofs on the other four stayed on the base layer.

**Cause.** A link was believed to lose its standing loss plus the weather, so never less than the weather.

**Fix.** A way that measures far less, once the weather has stood for 4 s, is *sheltered*: it is believed to lose what it measures. Its idle way back goes with it until that has a measurement of its own.

The first attempt changed nothing. A link that has never lost a packet is never news, so its report keeps the size of its first sample, and the controllers took it for unmeasured. Such a report now counts if the speaker is a sender.

**Cost.** The clean roofs still lose layers for about 5 s as the storm begins. Sooner, a clean report may only be a late one.

**Test.** `test_f404_*` in tests/simulation/test_after_weather.py.
