# F2055: two large lossy cities starved relays for 3.4 and 3.8 s (open)

**Found by** a tester (a model), in simulated cities of 2,000 and 4,000 relays with many gateways. One starvation was behind a link at 93% loss. The other was among hundreds of roofs that were returning from a power cut.

It has not been repeated or traced, so there is no test. [Fades in small towns](bug-F1800-a-real-festival-starves.md) do not show it.
