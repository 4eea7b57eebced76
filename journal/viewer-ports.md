# A viewer's port

## The problem

A relay's port was a base plus its position, so removing one roof moved every later relay. For `run` the base was
the first free block from a hash of the front port, so it also moved with whatever else was running. That is why the
test of a viewer's address after a crash failed now and then beside other tests.

## Options

| Option | Why not |
|---|---|
| A hash of the relay's id, with probing | With a quarter of the ports in use, about one relay in eight is displaced, and may move when another leaves. A range wide enough to make that rare leaves no room for a second run, and is a large hole in a firewall. |
| Keep the ports in the record | It fails as soon as `--out` differs, and another run can take the block between two starts. |
| Remember them by id | Chosen. |

The first two were reasoned about and not built.

A cluster keeps each relay's group and port in `cluster.json`, and `setup` on the same folder keeps them. The group
matters as much as the port, since it decides the host, and sectors drawn afresh move the relays at their edges.

`run` has no folder, so the machine remembers as a DHCP server does: by front port, giving away the longest unused
block only when no other is left. That also bounds the memory. If it is lost, ports come from the hash as before.

A `setup` into a new folder is a new cluster, with a new secret and new ports.
