# J8: a guessed status overruled a stated one

Found by an independent tester, a model, by comparing imports with 0.2.0's.

`vpn=disabled` dropped a roof with `status=active`. J6's fix let any status column rule a record out, even one that was only
guessed from its values. Now such a guess yields to a `status`, `online` or `offline` heading.
Cost: a true second status under an unknown heading is left unread.

The tests are in `tests/maps/test_weak_evidence.py`, and name the id.
