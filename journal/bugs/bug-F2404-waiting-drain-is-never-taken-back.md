# F2404: a drain that had to wait was never taken back, and was called safe

**Found by** a tester, a model. A drain was given with no majority, and was stored later. Its way round was too thin for video, and the roof behind it was dark for 20 s of 30. Whenever a second of video got through, `/status` said that the drain was safe.

**Causes.** It was the command that took a drain back, and that had exited. The same went for a waiting `apply`, for a removal whose old paths stood for longer than the command waited, and for a command that was killed. And one good second was proof for good.

**Fix.** [The page takes orders back](../safe-to-switch-off.md) (`operator/take_backs.py`), and the three copies in `drain`, `restart` and the page's script are gone, with the one in `apply`. A waiting order's file says that it is to be watched. A way round that has starved a relay for a third of the delay, in all, is not safe until it has fed that relay for 10 s on end.

**A first fix** had only those two parts, and the script still failed twice in two runs. The thin link carried the base layer for its first seconds, so the roof's first account passed as proof, and the watch ended. The roof had meanwhile fallen from three layers to one. So a witness that gets fewer layers than it had and is planned, or whose new path over backhaul loses 5% more than its file says, is now watched for 10 s. The script then passed twice, with 0.9 and 1.5 s of darkness.

**Not chosen.** Watching every way over backhaul for 10 s would add about 7 s to each roof of a `restart`. Taking back after "safe" could undrain a roof that somebody is switching off. Taking back every order with `may_strand` would undo the confirmed orders of programs that were written for 0.5.0, so the giver asks for it.

**Cost.** A strained drain takes 10 s to be called safe. A page that stopped after storing an order did not take it back, which was [F2541](bug-F2541-a-restarted-page-takes-nothing-back.md).

**Tests.** `test_f2404_...` in tests/web/test_detours.py, and tests/web/test_take_backs.py.
