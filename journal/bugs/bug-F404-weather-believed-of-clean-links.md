# F404: one district's storm is believed of clean links

**Found by** a tester, a model, on real processes. Ten of 14 links lost 70%, and roofs on the other four stayed on the base layer.

**Cause.** A link was believed to lose its standing loss plus the weather, so never less than the weather.

**Fix.** A way that measures far less, for 4 s, is *sheltered*: it is believed to lose what it measures. Its idle way back goes with it until that has a measurement of its own.

The first attempt changed nothing. A link that has never lost a packet is never news, so its report keeps the size of its first sample, and the controllers took it for unmeasured. Such a report now counts if the speaker is a sender.

The second sheltered a way at its first low reading, and noisy links then caused 21 repairs in 15 s. Ways now join only together, every 4 s.

**Cost.** The clean roofs still lose layers for about 5 s as the storm begins. Sooner, a clean report may only be a late one. Under weather of 20% or less, links away from a gateway wait for their next report, which can take 20 s.

**Test.** `test_f404_*` in tests/simulation/test_after_weather.py.
