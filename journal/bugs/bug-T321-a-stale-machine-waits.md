# T321: a machine with an outdated folder was not refused until all others had come

**Found by** `test_a_machine_whose_mesh_lacks_an_access_point_is_refused`, which hung once a hub had come to claim the air only when it hears the other machines.

**Cause.** Before a launch, only the hub told a shard which mesh it runs.

**Fix.** The conductor tells each launcher as it connects. A first attempt did so only as the run began, which is too late. It costs one message.
