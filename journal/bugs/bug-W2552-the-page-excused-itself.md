# W2552: the roofs' judge took the page's word for what it could not know

**Found by** a model that planted breaches of "not known", which it had not written.

A page that said "No controller answers" while all three ran was let off listing any dark roof. One that called a lit roof "not known" for ever passed too.

**Fix.** Both are now held against what was done to the network. The page must hear a controller if it and any one controller have run untouched for 10 s. It must then know a roof that has been lit for that long, unless a roof, link or head-end was down.

In one run of the `notices` story the two new checks held, 342 and 183 times. That run had two of the four cores that it needs, and broke limits of time with no core idle. No other story was run.

**Tests.** Those named W2552 in tests/outside/test_roofs.py. The earlier test of "not known" now stops the controllers, as its page claims.
