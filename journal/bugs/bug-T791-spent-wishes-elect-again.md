# T791: wishes that had been granted elected a deposed deputy again

**Found by** a developer, a model, by reading, after two deputies had been seen to depose each other on starved cores.

**Cause.** A seat knew a wish to be granted only while it held its claim. If slow voters had wished for one deputy and then for the next, both held a quorum of old wishes.
One quick voter then deposed each in turn, and each claimed again at once, until the slow ones spoke or three beats had passed. A starved deputy's beats are slow too.

**Fix.** A seat that gives up its claim drops the wishes that it had granted. Its next term is also above its own last, whichever voters it still hears.

**Test.** The one named T791 in `tests/air/test_elections.py` forces that order. It gave 20 claims in 20 turns, and now gives two.

**Cost.** None.
