# W2030: one restart in 16 left a false loss, and 5% in bursts read as 18%

**Found by** models as testers. The first is [W1786](bug-W1786-loss-after-a-restart.md).

**Cause.** A roof drew its boot number at random, and a packet has 4 bits of it. With the same bits, the reset of its count read as lost packets. Apart from that, a link's report gives bursts as the random loss that would need as many slots, and the page showed that price as the loss.

**Fix.** A roof counts its boots, in a small file beside its mark. In format 2 a real roof also reports what up to three links that lose in bursts have lost over 20 s, and the page shows that. Plans go by the price, as before.

**Cost.** One write at each boot, and one more fact with each account while a link has bursts. A roof that cannot keep the file still draws its number. The emulator's page still shows the price.

**Tests.** Those named W2030 in `tests/standalone/test_accounts.py`.
