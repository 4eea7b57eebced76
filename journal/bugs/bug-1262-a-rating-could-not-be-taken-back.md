# 1262: an apply that changed a backhaul link's rating could not be taken back

**Seen.** `swarm --backhaul --growth --relays 30 --seed 135` crashed as it worked out the fallback of an `apply`.

**Cause.** A new capacity, loss or delay was a revision of the mesh, like a new link. Revisions only accumulate, so going back to the old rating needed a further one, which nobody had admitted.

**Fix.** A rating is part of the `Alteration`, like a link's loss, and holds from the `apply` on.
A shorter delay then let packets overtake each other. The far end took that for heavy loss, and the sender stopped its upper layers. So the emulator keeps a link's packets in order.

**Tests.** Seed 135 of `test_the_swarm_keeps_the_promises`, and `test_apply_adds_changes_and_removes_backhaul`.
