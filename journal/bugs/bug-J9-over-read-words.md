# J9: free text was over-read

Found by an independent tester, a model, by comparing imports with 0.2.0's.

"Fiber planned" dropped a roof, "Gateway: node 12" and a folder "Supernode 1" made gateways, and titles such as "WiFi + Fiber"
or "Links (VPN links removed)" made cables. J2's fix took any clause of known words to be about the record itself.
Now a site's remark gives no status if it names equipment or another site, and brackets belong to what stands before them.
A gateway word beside a number or a link tells of a feed. What a title leaves out, or mixes, marks nothing.
A first try missed that short notes were guessed to be a column of roles, and so were still over-read.
Cost: "Radio offline" in a note drops nothing, and a folder "Gateway 1" makes no gateway, as in 0.2.0.

The tests are in `tests/maps/test_weak_evidence.py`, and name the id.
