# T900: a cable that had just been pulled still counted as proven

**Found by** a model, by reading, while it fixed W823. The simulator confirmed it.

**How it showed.** The only cable was moved back within 0.8 s of being pulled. The working gateway then lost its cable in the frame in which the other got one, with no proof that it carried video.

**Cause.** The desk's proven mesh was still the one with both gateways.

**Fix.** As the desk gives up the old path, the proven mesh becomes the one without it.

**Test.** `test_t900_...` in tests/simulation/test_moved_cables.py. **Cost.** None.
