# G420: an `@` among SRT's options put the passphrase on the public page

**Found by** an independent tester, a model, on real processes. 

**Cause.** The search for a URL's password ran past the `?`, and took that away with it.

**Fix.** That of [G103](bug-G103-passwords-in-names.md), which was made before this was reported.

**Test.** `test_g420_…` in tests/sources/test_secrets.py.

**Cost.** None.
