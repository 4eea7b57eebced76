# T53: players were frozen and cut off for up to 3 s after their relay was back

**Found by** an independent tester, a model (`streams-cut-after-the-relay-is-back.py`): 2,000 players, and a relay that returned after 10.6 s.

**Cause.** After 10 s a dead relay's players are let go at random moments over 3 s. Their outlets were closed at once, and nothing took the cut back if the relay returned in between.

**Fix.** Letting go only sets the timer, and the relay's return cancels it. A new run still dismisses its old viewers for good, and as gradually as before, since no player can follow its stamps.

**Test.** `test_players_who_were_about_to_be_let_go_stay_if_their_relay_returns` in `tests/viewers/test_server.py`. **Cost.** None known.
