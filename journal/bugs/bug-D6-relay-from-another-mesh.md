# D6: a relay set up from another mesh file collided

**Found by** an earlier outside check, by a model: 6,123 collisions after a reboot of the city.

**Cause.** Turns follow from the whole mesh, so one more link can move any of them, and nothing on the air said which mesh the city ran.

**Fix.** The first build of 0.3.0 mended it: every stamp carries a seal of the installation, and a relay that finds it wrong stays silent and is named. [The site configuration](../site-configuration.md) has the design.

**Test.** `test_a_relay_set_up_from_a_mesh_with_one_more_link_...` in tests/simulation/test_site_configuration.py. The test after it takes the seal away, and sees the collisions.

**Cost.** 16 bits of each stamp. One stamp in 32,768 seems right to a wrong relay, which is silenced by the next.
