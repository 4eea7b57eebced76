# W2032: `restart`, given again, left its own drain for good

**Found by** a reviewer and two testers, all models.

**Cause.** Only the process that gave a drain knew that it was `restart`'s. The next took it for the operator's, and so also restarted other roofs with no way round.

**Fix.** The standing orders list `restart`'s drains. The command takes those roofs first, and ends the drain of one that has come back meanwhile, even if `--unless-release` passes it over. Its last line names a roof that it leaves drained. Naming the owner by its command line was not chosen, since an operator often mends that before trying again.

`--due` now goes from the gateways outwards in the new mesh, since a roof with a new file may be heard only once those before it have theirs. Each drain waits until its way round is seen to work.

**Cost.** That wait is about the delay and a second for each roof. Format 1 cannot store the list, so there it lives in the page's memory.

**Tests.** `test_w2032_...` in tests/standalone/test_restart_command.py.
