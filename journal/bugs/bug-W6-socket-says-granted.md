# W6: `/socket` said "granted" while its relay was off the air

**Found by** an independent tester, a model, which cut a relay machine off for 10 s.

**Cause.** The status repeated the relay's last count of layers, which changes only as frames pass.

**Fix.** The first build of 0.3.0 made it: a relay that has told its viewer server nothing for 1.5 s has no layers. In the tester's script none of 15 messages now claims video.

**Test.** `test_w6_the_socket_claims_no_layer_of_a_relay_that_has_fallen_silent`, which failed without that rule. **Cost.** None.
