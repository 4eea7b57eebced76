# T2047: a new set-up waited for a gateway that `apply` had removed

**Found by** two testers, both models, on real roofs over IP. The city stayed dark, and `--new-key-at` was refused from then on.

**Cause.** The controllers took the gateways to wait for from the mesh that was set up. T112 had taught only the emulator to go by the stored mesh. The removed gateway's site file was never written again, and `setup` took its old `run_id` for a change of mesh.

**Fix.** `Turnover` takes the gateways from the mesh of the newest commit, as the emulator's launch does. One that `apply` added may never have been started, so it is waited for only if no founding gateway is left. A removed one that still dials holds the set-up back, as before. `setup` passes over the files of removed roofs.

**Cost.** None.

**Tests.** Those named T2047 in tests/standalone/test_turnover.py and test_any_page.py.
