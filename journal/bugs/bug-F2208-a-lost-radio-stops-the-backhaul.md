# F2208: a roof whose radio interface vanishes stops its backhaul too

**Found by** a tester (a model), with `finds/mixed/dead-radio-stops-the-fibre-too.py`.

**Cause.** `Interface` was opened once, before the fork. Its loss was an error that ended the command, and the command could not start again without it.

**Fix.** The relay looks for its interface four times a second. When one of that name is back, it binds the same socket to it, and the transmitter opens a new gate before it sends there. A roof with backhaul also starts without its interface, since it may reboot with a dead radio.

**Cost.** On such a roof a misspelt `--interface` is a warning in the log, and no longer a refusal.

**Test.** `test_f2208` in tests/trial/test_links.py. In the script the roof and the one behind its fibre wait 0.1 s at most.
