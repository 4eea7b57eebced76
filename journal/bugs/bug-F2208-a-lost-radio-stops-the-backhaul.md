# F2208: a roof whose radio interface vanishes stops its backhaul too

**Found by** a tester (a model), with `finds/mixed/dead-radio-stops-the-fibre-too.py`. **Open.**

**Cause.** `Interface` is opened once, before the fork, and its loss is an error that ends the command.

**Not tried.** Run on the backhaul alone, and open the interface again when it returns.

**Test.** tests/test_open_finds.py, expected to fail.
