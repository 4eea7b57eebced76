# E10: the documents contradicted each other

**Found by** an outside check, a model, which listed twelve contradictions in 0.2.0's documents.

**Cause.** Limits and behaviour were stated on several pages, and a change rewrote only one.

**Fix.** The first build of 0.3.0 rewrote the documents, with what a relay knows at boot and what a radio does, and that ended most of them. Later fixes ended those about moved records, the recorder's restart, the number of layers
and of controllers, who gets the base layer, and what is excused without a majority. Two were no contradiction, and now say so or read so: the outside checker allows a break 12 frames where `audit` allows 0.1 s, and steadiness under loss is promised, and listed as broken under heavy bursts.

**What stays.** The simulator's store member can rejoin sooner than a real one sometimes did, as docs/simulation.md says. Nobody has yet read all the pages against each other again.

**Test.** `tests/test_documents.py` checks links, two limits that had disagreed, and that the known issues have their tests. No test can check prose. On 0.2.0's pages the limits' check fails.

**Cost.** None.
