# T1: an orderly restart with one controller down left the city dark

**Found by** two independent testers, both models. After SIGTERM of the air's unit every role ended and started again, and the two controllers waited for the third
for ever. After SIGKILL they went on.

**Cause.** Watermarks live in keepers' memory, and an orderly end stopped every keeper. The first build of 0.3.0 leaves the other roles running on SIGTERM, which
mends that one case. Ctrl-C, a failed start, or restarting every unit still threw the proof away.

**Fix** (`net/watermark.py`). A head-end's keeper that ends in good order leaves its watermark in `/dev/shm`. Its successor removes the file before using it, so
a keeper that is killed leaves nothing old. It counts only in the same boot, for ten minutes, and with the same numbers of controllers and (since D26) head-ends. `run` leaves none.

| Option | Why not |
|---|---|
| Seal the disks at an orderly stop | A sealed disk can be copied and put back, and is then an old proof. |
| Hand on the controllers' watermarks too | A role that moves to another machine and back brings an old disk and an old watermark at once, which loses a commit by one fault. So would shrinking to one controller and growing again. |
| No time limit | The head-end's role could have run elsewhere meanwhile. |

The proof already assumed one keeper for each role at a time. It now treats a head-end's keeper as alive for ten minutes more. To lose a commit, that role must
move away and back within them, while one controller is absent and another has an old disk.

**Tests.** `tests/testbed/test_orderly_restart.py` and `tests/store/test_watermark.py`.

**Cost.** A file of 111 bytes may stay in `/dev/shm` until a later keeper or a reboot clears it. After a longer stop, or if a head-end is away too, the store still
waits for the absent controller, and says so.
