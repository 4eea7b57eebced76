# F38: a district that was out of reach called a rescue

**Found by** the outside checker: seed 7301 broke `has-a-cause` on commit c79067f. Later commits passed by another course of events.

**How it showed.** 84 of 126 relays had been out of reach for over 3 s. Two more senders died, which darkened nobody else, and the whole city went into a rescue.

**Cause.** Once one of the two was presumed dead, a link that had been reported down had no live end, and so became only doubtful. Doubtful links are used where nothing else reaches a relay, so the leader saw
a way to 79 relays, through the dead sender. A district that returns calls the rescue at once if it is most of the city.

**Fix.** It does so only if the way to it crosses no relay that is presumed dead. Otherwise it has the longer wait, in which one of its relays must say that it is dark. With this change, c79067f calls no rescue there.

**Test.** The one named F38 in tests/controller/test_rescue.py.

**Cost.** If the presumption is wrong, that district waits until the relay is heard, or for 1 s. It was not measured.
