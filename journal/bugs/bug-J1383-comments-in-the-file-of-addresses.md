# J1383: comments after addresses, and an address of no machine

**Found by** a tester, which is a model. With a comment at the end of each line, `setup --addresses` took every line for a heading, and said that the first relay had no address. It also took 0.0.0.0 for a relay's.

**Fix.** A comment may follow an address, and an address that stands for every machine is refused. Both are cases in tests/standalone/test_addresses.py, and failed before.
