# T661: two head-ends' stopgap ended with the standby

**Found by** an independent tester, a model, on real processes. With no controller majority, both head-ends had restarted, and [F15](bug-F15-no-controller-at-all.md)'s stopgap was sending.
Losing or freezing the standby darkened the city until it returned, though every gateway was up.

**Cause.** `Tenure.have_both_forgotten` wanted the standby's grant in every frame. That grant showed two things: that the standby has no legacy to inherit with, and that it is not active.

**Fix.** The first holds for the rest of the tenure, or until its first commit, since only an active head-end hands out a legacy. So it is now remembered.
The second is also shown by the grants of every gateway that the vouchers count. In a frame with neither proof the tenure ends, so the next stopgap asks for new vouchers.

**Remembering alone is unsafe.** With no legacy, a head-end's "all the gateways" may lack an added one. The other can be active through that one and most controllers, and run newer epochs.

**Tests.** `test_t661_their_stopgap_outlasts_the_standby` failed without the fix. tests/messages/test_paired_fallback_rescue_model.py walks 1,500 random histories of 60 frames, with an added gateway.
It checks that nobody stamps within a stopgap or inherits from before it, and catches two planted bugs, of which one is remembering alone. It is not exhaustive, and takes the vouchers as given.

**Cost.** A stopgap that has lost both proofs starts afresh, which adds its wait of 0.5 s.

**Still open.** A removed gateway grants nothing, so such a city is still dark until the standby or a majority returns. It was not left out, since a majority may bring it back and make the other active through it.
Leaving it out was tried in the model, which then finds another head-end stamping within the stopgap. That is now a third planted bug.
The other side could wait instead, by never counting a gateway that was once removed. But that darkens a city that has a majority.
`test_t661_so_it_does_once_a_gateway_has_been_removed` is a strict expected failure. As before, a new tenure needs both head-ends to begin a stopgap, so the city also waits if the active one is lost and stays away.
