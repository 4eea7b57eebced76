# L100: the store kept losing its leader after two controllers died during an `apply`

**Not shown. Seen once by** a tester, a model, on an overloaded machine.

On real processes, the leader and a follower were killed 20, 50, 100, 150, 250 and 400 ms after an `apply`, and restarted a second later. All six orders were confirmed and stood, one leader then held for the 6 s watched, and the audit passed.
That was after the fixes of [D107](bug-D107-orders-before-the-store-is-read.md), so it does not say whether the earlier code had a fault.

For the other half, the hub was killed 10, 30, 60, 120, 250 and 400 ms into an `apply`. All six were confirmed, no viewer waited over 0.4 s, and the audit passed.
An earlier try, on overloaded cores, got 503 for its first `apply`. Its logs were not kept; a deputy may have taken over before the new hub was up.

**On starved cores** it was tried again, beside six busy loops on three cores, with kills 10, 40, 80, 150, 300 and 600 ms into an `apply`. All six orders stood, and each time the lead changed exactly once, with 10 s watched afterwards. So a store that keeps losing its leader was again not seen.
Once, two members left the store again before it had a leader. Two orders were answered with 400, and its words were not kept; one that takes over 7 s to store is answered so.

That run's audit exited 1, with `apply-not-in-force` for four of the orders, while the air fell to 0.17 of real time. Whether those were late by the store's fault, or the audit counts restarted controllers as a majority too soon, was not traced.
