# T482: a rebooted gateway waits for air that cannot come (open)

A tester, which is a model, found it in the fix of L104. With a dead roof between two gateways, a rebooted one took 5.6 s at 7 hops and 6.9 s at 9, where it had taken 1.4 s.
It cannot tell a rival that is just starting from one that has long been on the air. The wait stays, since a shorter one brings L104's collisions back.
To fix it, the head-end could say in its feed for how long each gateway has run an epoch. The expected failure is in `tests/field/test_precedence.py`.

That idea was weighed again, and not built. A gateway cannot tell a dead roof from one that is booting with it, so even a settled rival's air needs one crossing, which is half the present wait.
