# D107: a joining air's command took orders before it had read the store

**Found by** a tester, a model, on real processes. With the controllers down or behind, the command was ready with no orders. Its next ones erased confirmed orders, were confirmed and dropped, or shrank the leader's mesh.

**Cause.** Each set of orders holds all that stands, and the higher serial won. A desk made its sets from its own world and counted its own serials, whatever the store held.

**Not enough.** Waiting for the first commit does not do, since a member that has missed commits answers too. Nor would a read from a majority: the last command's order may still be with a keeper, and be committed afterwards (D101).

**Fix.** A desk that joins stores a *claim*: the orders that it has read, valid only straight after the serial that it names, and 2^32 serials higher. It opens when it reads its own claim back. Until then the world follows the store, and orders wait in turn; an `apply` is refused after 3 s. A launch needs no claim, since keepers drop an earlier run's orders.
A controller whose mesh had grown for an order that can no longer be stored begins its beliefs afresh.

**Tests.** Those named D107 in tests/faults/test_order_client.py and tests/controller/test_inbox.py. tests/faults/test_orders_model.py tries every interleaving of two or three orders, one or two restarts and one or two controllers, and fails if either rule of the claim is taken away. It takes the store as a list that grows by compare-and-swap, and so stands beside the store's own model, not inside it. tests/simulation/test_restarted_order_clients.py restarts the desk in swarm runs.

**Cost.** One epoch at each join. The stored orders have three new fields, all optional, so older stores open unchanged.
