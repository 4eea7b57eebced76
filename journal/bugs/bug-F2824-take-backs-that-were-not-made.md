# F2824, F2825, W2826: three ways in which an order was not taken back

**Found by** a tester, a model, on real roofs over IP.

| How it showed | Cause |
|---|---|
| The opposite `apply` was refused for want of a majority, and that was the end of it. | A watch ended when the page asked, and not when the store answered. |
| In format 1, `--anyway` on another roof stopped the take-back. | The mark did not say what it was about. |
| `drain` said "has been taken back" of a roof that `restart` had drained first, and the drain stood. | The take-back was `restart`'s undrain, which leaves an operator's drain alone. |

**Fix.** That of [F2541](bug-F2541-a-restarted-page-takes-nothing-back.md). A watch stands in the store until it has been ended, and the page asks again each second. The tester's three scripts pass.

A file that was applied with `--anyway` at first still ended the watch on every earlier `apply`, though it only added an access point. Now it does so only if it repeats that file, or the mesh as it stands.

**Tests.** Those named F2824 and F2825 in tests/web/test_take_backs.py.
