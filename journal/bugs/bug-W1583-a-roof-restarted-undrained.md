# W1583: a roof that had a way round was restarted with no drain

**Found by** a model as tester, on full cores. Viewers behind the roof lost pictures.

**Cause.** The leader refused the drain, most likely for a link that it took for down at that moment, and `restart` took one refusal for final.

**Fix.** Only a roof that is the only way with nothing failing goes undrained at once. Any other refusal for want of a path or of room is tried again for 10 s, and its reason is printed.

**Test.** The one named W1583 in `tests/standalone/test_restart_command.py`.
