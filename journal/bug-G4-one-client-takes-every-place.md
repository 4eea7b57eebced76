# G4: one client behind the crowd's address could take every place (partly open)

**Found by** the project's own journal (viewer-server.md).

**Cause.** A full server made room only at another address's cost. A place was free to hold for 10 s without asking for anything, and for longer without reading, and could then be taken again.

**Fix.** A newcomer now first displaces whoever has longest taken no video, whatever its address. To hold 16,000 places a client must really receive 16,000 streams, which is 6.4 Gbps of the standard base layer.

**Open.** A client that does receive them all is, to the server, exactly a crowd behind one address. Displacing a watcher of the same address was weighed and not built: a hog that keeps
connecting would then throw out real viewers, who are safe now.

**Tests.** `tests/viewers/test_full_server.py`, with an expected failure for what is open.

**Cost.** At a full server, a real viewer who is 2 s behind may be dropped before its 10 s.
