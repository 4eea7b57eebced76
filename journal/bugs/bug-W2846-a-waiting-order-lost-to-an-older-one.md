# W2846: a waiting order was refused for an older one

**Found by** a tester (a model), with `finds/fourth-clients/waiting-order-loses-to-an-older-one.py`. **Fixed.**

After a power cut, the page and one controller started first, and a notice was told to wait. When the rest returned it was refused as overtaken, by a notice of the show before. Viewers kept the old one.

**Cause.** No controller knew the time yet, so the order had no date. Every stored order on the same thing then counted as later.

**Fix.** Such an order keeps the page's own time. It is neither judged nor asked for until a survey gives the network's, and is then dated by the difference between the two. So a wrong clock at the page cancels out, also in how long a notice has waited.

**Cost.** Up to one survey's wait. If the page restarts before it has learnt the time, and its clock is also stepped meanwhile, the date is off by that step, but never later than the present.

**Test.** `test_w2846_...` in tests/web/test_waiting_orders.py, with clocks an hour off and with a later order that must still win. Three cases fail without the fix.
