# G4: one client behind the crowd's address could take every place (now a limit)

**Found by** the project's own journal (viewer-server.md).

**Cause.** A full server made room only at another address's cost. A place was free to hold for 10 s without asking for anything, and for longer without reading, and could then be taken again.

**Fix.** A newcomer now first displaces whoever has longest taken no video, whatever its address. To hold 16,000 places a client must really receive 16,000 streams, which is 6.4 Gbps of the standard base layer.

**Why no fix is left.** Take a full server whose 16,000 connections come from one address and all receive their streams, and one more request from that address. It may be a crowd of 16,001, or a hog and one viewer.
Watching needs no credential, and a hog can send whatever a player sends, cookies and solved puzzles included, so the server sees the same bytes in both cases and must do the same. If it refuses, the viewer is shut out.
If it admits by displacing someone, then in the first case it has ended an honest stream, which is promised not to happen, and a hog that keeps connecting could end them all. A larger limit only moves the number.
Only an identity that costs something could tell the two apart, such as a ticket, or the address behind the NAT. The access point has that address, so a limit for each device belongs there.

**Tests.** `tests/viewers/test_full_server.py`, which also checks that a full server refuses, ends no stream, and admits again by itself. The page names the server and its access points.

**Cost.** At a full server, a real viewer who is 2 s behind may be dropped before its 10 s.
