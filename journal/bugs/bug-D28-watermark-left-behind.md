# D28: a handed-on watermark could be old

**Found by** a developer, a model, reading the code in order to add the handing on to the store's model. An independent tester, a model, found the first cause at the same time, and took the epoch back from 32 to 13 on real processes; its script now passes.

**Causes.** Both came with the fix of T1.

- A keeper looked in `/dev/shm` first, and claimed its role about a second later, after its imports. A forerunner that ended in between left its watermark behind
  the new keeper's back. That one could not write over the file, so a third, within ten minutes, trusted a watermark that lacked all that the second had witnessed.
- A keeper that the run refused, because another had the role, left its watermark again with a new date. Its unit restarts it for ever, so the ten minutes never ran out.

Either loses a commit only if one controller is then absent and another has an old or empty disk.

**Fix.** The claim is taken before the file is, and held until the next is written. A keeper that is refused leaves nothing.

**Tests.** The two that name D28 in `tests/store/test_watermark.py`; both were seen to fail. The mutation `BequestStays` shows the loss in the model.

**Cost.** After a head-end has been refused, a start without one controller waits for it.
