# "Live" while it is not

## The problem

The page knew only what events had done to the world: who was killed, paused or cut. Five states had no event, and
all five read as well. They were a dead camera, a head-end that could not reach a gateway, a store member that
crash-looped on a full disk, a leader without a majority, and a run that was restarted every half minute.

## The choice

| Option | For | Against |
|---|---|---|
| A trigger for each symptom, worked out by the conductor | No new messages | The conductor cannot see a cable or a disk. It would infer them from darkness, and a store member causes none. |
| Nodes report their errors | Exact causes | A node that dies before it reports, or that never connects, reports nothing. That is the crash-loop. |
| Nodes report what works, and the conductor expects it of every live node | Silence counts as a fault | It needs a grace for nodes that have just started |

I built only the last. The head-end and the controllers say whom they are connected to, and each controller says
whether its member has a leader. `testbed/ailments.py` compares that with what the live nodes should have.

The grace is not a timer from the last restart, which a crash-loop would reset for ever. Time adds up while the nodes
are live and the thing does not work, and it is forgiven only after 10 s of working.

Broken cables are not written to `events.jsonl`. There they would excuse an outage, on the word of the nodes that
the audit is checking. So a broken cable breaks promise 4, and the page says why.

## How it was checked

A cluster ran in a network namespace, with routing rules that dropped one port's packets, and with one controller's
store on a small tmpfs. `/status` was read every 3 s.

| Fault | `/status` said | By the look at |
|---|---|---|
| The head-end's port dropped | "A gateway gets no video", 4 cables broken | 6 s |
| Every store port dropped | "No controller majority", no leader | 3 s |
| A full disk | "Store member 1 out", with etcd's "no space left on device" | The first look after it had filled |
| A source that never sends | "No source: viewers see a slate" | 3 s |

## Wrong guesses

- I expected etcd's last words to name the full disk. It logs the cause and then panics with the bare message, which
  overwrote it.
- I expected running out of memory to be a `MemoryError`. Under `ulimit -v` it was also an `ImportError`, an `OSError`,
  OpenBLAS calling `exit(1)`, and OpenBLAS raising SIGINT at itself. So only a command's own verdict now exits 1.
- I expected the frozen head-end's test to fail from missed beats on slow cores. On cold cores one controller was still
  compiling, and the run rightly started without it. The test now starts the air last.

## Tried again before 0.3.0

Someone who had written none of it tried each state by hand. Two read as well, and were not:

- A full disk showed as "Live" again. The store had since stopped waiting for etcd's own writes, and etcd goes on in the space that it
  has set aside, so only the copy to disk failed. "It has a leader" had stopped meaning "it works". The member now reports that write too.
- The first `/status` to say `ready` counted up to 5 of 6 access points dark, in two starts of four. `ready` was read live, and the dark
  came from a sample up to 0.1 s older.
