# T70: while the name server failed, a node that restarted never came back

**Found by** following a lead of an independent tester, a model. On real processes in network namespaces, with machines known by name and a name server that had fallen silent,
a restarted gateway kept the city dark for as long as it was watched.

**Cause.** Every listen and every dial looked the name up anew, and had nothing to go on without an answer. By reading: silent look-ups also piled up in the threads that read a controller's disk.

**Fix** (`net/names.py`). The last answer stands if a new one fails or takes over 0.1 s, and a name has one look-up at a time. A machine looks up every name before it forks, so restarted nodes inherit them.
With the name server silent, restarts of the gateway, the head-end and two controllers then gave a longest outage of 2.4 s.

**Test.** `tests/testbed/test_names.py`.

**Cost.** A start waits up to 1 s for names. [A name that appears later](bug-T79-name-found-late.md) was not inherited. A command that starts during the failure still needs the name server.

**A lead that did not show.** One-way cuts between controllers, of all packets from one to another or of all new connections from one, beside restarts of the head-end and of each controller.
The second gave at most 2.4 s.
