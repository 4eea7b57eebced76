# J1030: ordinary LibreMesh and AREDN files were refused

**Found by** an independent tester, a model (`libremesh-answer`, `aredn-file-per-node`).

**Cause.** A wrapper around records that are keyed by their ids passed for one record with long paths. And a document could only hold
sites, and never be one, so a node's `link_info` was taken for the mesh's links.

**Fix.** An object whose members are records is a list, under any wrapper. Documents that are each one site are gathered, and read as one list
after the last file. LibreMesh's lists of links by interface, and ubus's envelope, are rewritten as plain sites and links in `dumps.py`.

**Tests.** `tests/maps/test_daemons.py` saves one mesh in 17 ways, and gives the files in every order.
