# The site configuration, and its seal

## The problem

A relay was set up from the whole mesh, and nothing on the air said which. One that came from a mesh with one more link caused 6,123 collisions after a reboot. With turns and rescue
slots installed too, a wrong relay would collide in every rescue. A header also has only 16 bits of the frame number, so a clock that started 400 s wrong gave a wrong frame.

## Where the fingerprint travels

A relay that has just booted must check before it speaks, within a frame or two, and a packet has one byte to spare.

| Option | Verdict |
|---|---|
| In table chunks | A rescue has no table. |
| In packets without video | A sender with one slot has one in six frames, which would triple the time of a hop. |
| As the seed of a checksum | The radio model has no checksum, and the relay could not tell a wrong city from silence. |
| 16 bits in the stamp, from the spare byte and two fields that were too wide | Kept. |

Sixteen fixed bits would let one wrong mesh in 65,536 through for good. Mixing them with the pulse makes every stamp a fresh test. My first thought was a CRC of the two, but a CRC is
linear, so two fingerprints that agree once agree always. Multiply-shift hashing does not have that fault.

## The frame number

The pulse was already the whole frame number, so the high bits cost nothing. The danger is an old stamp: a relay that is resumed after minutes could pass one on, and a neighbour would
then take a wrong frame and believe an expired lease. So no reading is taken beside an old stamp unless a greater one has just come, and a relay that has only an old one loses its time and falls silent.

Clocks that started 10 s fast failed for another reason. The relay set its timers by its own clock before it had heard the time. It now does nothing until then.

## Turns

The first plan used to choose the control cycle, partly by whether its search succeeded. Relays start before that plan, so the cycle now follows from the mesh alone: the shortest that
leaves room, by the same test as before, or the longest if a greedy backbone does not fit otherwise. A plan that 0.1.0 stored has a shorter cycle, and is replaced.

## The rules in 0.5.0

Each relay is installed with its number, its ward, its turn, its rescue slots, and a fingerprint of the installation. These follow from the mesh file.

A relay that was set up from another mesh file would collide. Every stamp therefore carries a *seal* made from the fingerprint. A relay sends nothing before it has heard a right
seal, and nothing after a wrong one. The operator's page then names it.

When `apply` adds a roof, no installed relay's configuration moves. The new roof gets a turn that none of its interferers uses, and the leader commits a plan that is valid for the larger mesh.
The roof gets its configuration only once that epoch has been on the air, and never sends in an earlier one. Its neighbours learn of it from their rows.

An installed roof may also gain or lose its cable, once the epoch that calls for that is on the air. Its radio tells it so, together with its clock's reading, so it never takes an inexact clock for a gateway's.
It keeps its rows and pictures. The head-ends count it as a gateway that is added or removed, and the rescue keeps every sender.
