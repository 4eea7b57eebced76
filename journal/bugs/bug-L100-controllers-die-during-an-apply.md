# L100: the store kept losing its leader after two controllers died during an `apply`

**Not shown. Seen once by** a tester, a model, on an overloaded machine.

On real processes, the leader and a follower were killed 20, 50, 100, 150, 250 and 400 ms after an `apply`, and restarted a second later. All six orders were confirmed and stood, one leader then held for the 6 s watched, and the audit passed.
That was after the fixes of [D107](bug-D107-orders-before-the-store-is-read.md), so it does not say whether the earlier code had a fault.

For the other half, the hub was killed 10, 30, 60, 120, 250 and 400 ms into an `apply`. All six were confirmed, no viewer waited over 0.4 s, and the audit passed.
An earlier try, on overloaded cores, got 503 for its first `apply`. Its logs were not kept; a deputy may have taken over before the new hub was up.
