# F2041: roofs stayed dark beside a link that had cleared

**Found by** a tester (a model), on real processes. A hamlet's link faded from 50 to 90%, and its other link cleared from 80 to 10%. Viewers waited up to 14 s.

**Cause.** The cleared link's sender was a listener, whose one packet a cycle takes 12 s to make a report. Meanwhile the hamlet was believed out of reach, so its darkness called for nothing. A rise from 50 to 90% was not believed either, since only the limit of 20% counted as a crossing.

**Fix.**
- The listeners at both ends of every bad link into a faint district send the base layer, from free slots (`Draft.idle_ways_in`). Whichever link clears then lights the district with no word to anybody, and is measured within a second.
- Crossing 60%, up or down, is now a crossing like that of 20%. It replaces two special cases in losses.py.
- While any faint relay is dark, crossings at every faint relay count at once.

**What failed.** With only the lit end sending, a link into the far end of the hamlet lit that roof alone, and the rest waited 4 to 7 s.

**Not chosen.** Patching whoever says that it is dark. The link may clear a minute after the complaint, so the patch would have to stand for good, and it holds up every improvement.

**Cost.** One or two slots at each such relay, which others may take back. In a frame with no free slot the link is measured as slowly as before.

**Test.** `test_f2041_...` in tests/simulation/test_hopeless_links.py.
A first version, with one hamlet, passed on 0.5.0 too. The one with four starves relays there for 5 to 7 s.

**A cost that is not traced.** In that single hamlet, 12 fades to 80 or 85% starved it for 0.5 to 0.9 s once the other link had cleared, and for none in 0.5.0. The link may lose its spare slots once it is believed hopeless. Or its base repairs, at [F2040](bug-F2040-mending-starves-a-sibling.md)'s lower rank, may wait behind upper layers that are over 0.8 of the delay old.
