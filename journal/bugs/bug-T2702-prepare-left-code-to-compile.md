# T2702: the first large run still compiled after `prepare`

**Found by** a developer, a model, whose first run of thousands of relays after `make warm` waited about 45 s for the compiler. A service that is upgraded with `systemctl reload` would have waited as long at its restart.

**Cause.** `prepare` loaded the code for a village of twelve roofs, in the belief that it is the same for any mesh. Four parts are not: the relay's translation, the borders between districts, the cutting of packets that napping gateways repeat, and the head-end's thread for many gateways.

**Fix.** `prepare` and `make warm` now also translate the relay, play two frames of a city with two districts, and load that thread's code. The cutting has become part of a function that every city runs.

**Cost.** `prepare` translates the relay on one more core while it compiles the rest. With `--relay` it is as before.

**Test.** `test_t2702_...` in tests/system/test_prepare.py loads a city of 1,300 relays and 60 gateways afterwards, and finds nothing new.
