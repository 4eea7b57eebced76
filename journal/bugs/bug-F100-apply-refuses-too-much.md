# F100: `apply` refused changes that the contract allows, and took an empty id

**Found by** testers, which are models.

**`link_loss`.** It was fixed when a link was installed. An alteration now carries the losses that differ, and the run sets them as `loss` events. So `advise`'s mended links can be applied.

**Ids.** A new one may not be empty.

## A roof that gains or loses its cable

Being a gateway was fixed in the relay, its clock, the rescue's tree, the beliefs and the head-ends' quorums. On six meshes, 20 of `advise`'s 38 options were refused for this, and none for anything else.

| Option | Verdict |
|---|---|
| Give the roof a new number under its old id | Not built. A record's positions never change. |
| Restart it with another configuration | Not built. All behind it would go dark, and every way to start a relay would have to know which configuration is due. |
| The air plugs the cable in, and a bit in every inbox tells the relay | Kept. The bit and the clock change in the same frame, so a relay that was dead or paused needs no other news. |

A revision names the relays that it cables, and an alteration those whose cable is out. The head-ends treat them as added and removed gateways, so the quorums have no new rule.
A new gateway is planned for as one whose cable is down until it reports video. The rescue stays as installed, so a former gateway is still a root of its tree.

The relay's standing order was timed by its old clock, which may be a day off. So the radio times it by the cable, and counts a boot so that no neighbour takes the step for a rate.

**Wrong guess.** Moving the only cable first left the city dark. I suspected the desk, but the simulator fed only the gateways of the mesh last applied.

**The judges** knew one set of gateways for a whole record. Both now take it from the epoch on the air.

**Cost.** A revision, an alteration and run.json have a new field each, and a gateway makes one more system call for each inbox.

## Left: a link between relays that share a turn or rescue slot

It is refused, with their names. The contract fixes a site configuration, and a relay with no disk goes back to it at each boot. One that is cut off also uses its turn for seconds without a stamp. So moving a turn needs a new guard in the protocol, which was not tried.

Of changes that do the same job, `advise` now offers one that fits. With only links for sale, the refused among its shortlist fell from 1 of 9 to none on leipzig. It stayed at 1 of 2 on grenoble, where only links make relays interfere.

**Tests.** tests/simulation/test_recabling.py and test_advised_meshes.py, and those named F100 in tests/cluster/test_growth.py and tests/web/test_changed_mesh.py.
