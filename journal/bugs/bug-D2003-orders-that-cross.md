# D2003: one operator's order undid another's, or a guarantee

**Found by** a tester, a model, from leads that another had read in the code.

- **Two `apply`s overlapped, and one was lost.** The order did not say which mesh its changes had been listed against. It now names that by `mesh_edition`, and is refused after any other, unless it changes nothing. The emulator uses the same check.
- **Giving up an `apply` lost a guarantee.** The page rebuilt all guarantees from the mesh that was only being proven. An `apply` now leaves them in the store, where they count only for access points in force. The first order after the proof drops them. Having the leader drop them was not chosen, since the emulator may ask for the guarantees of a mesh that is next in line.
- **`restart` ended another operator's drain.** The store now says which drains are `restart`'s ([W2032](bug-W2032-restart-leaves-its-drain.md)), and an operator's drain of the same roof takes that mark away.

**Cost.** The second of two overlapping `apply`s must be given again. In format 1, `restart` cannot see a drain that was given on another page meanwhile.

**Tests.** `test_d2003_...` in tests/web/test_waiting_orders.py and tests/standalone/test_restart_command.py.
