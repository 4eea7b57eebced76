# T602: the controllers went on believing a link's old `link_loss`

**Found by** a tester, a model, on real processes. One `apply` mended a link and removed the way round it, and viewers lost pictures.

**Cause.** `Links.take_mesh` told the losses only of a mesh that had grown, and old beliefs overrode the new file.

**Fix.** A way whose surveyed loss changes takes the new figure, and what was measured before is forgotten.

**Test.** `tests/controller/test_resurveyed_links.py`.
