# F100: `apply` refused changes that the contract allows, and took an empty id

**Fixed in part. Found by** testers, which are models.

**`link_loss`.** It was fixed when a link was installed. An alteration now carries the losses that differ, and the run sets them as `loss` events. So `advise`'s mended links can be applied.

**Ids.** A new one may not be empty.

**Open: a roof that gains or loses its cable.** Being a gateway is in the mesh's fingerprint, the rescue's tree and the head-ends' quorums, and nobody has tried to change those live. It is refused whole and by name. Adding the roof under another id works.

**Open: a link between relays that share a turn.** Letting it in would cause collisions, and no installed turn may move. The refusal names the relays.

**Tests.** tests/simulation/test_advised_meshes.py, whose last is expected to fail, and the one named F100 in tests/web/test_changed_mesh.py.
