# T107: a node that died as the air's machine was lost stayed dead

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** A head-end that was killed 1.2 s after the loss was not restarted until the air's command returned.

**Cause.** The keeper decided once, at the death, by whether its line to the conductor looked open. That of a frozen conductor always does.

**Fix.** The keeper remembers each death until a conductor gives an order for that node. It restarts the node once its line has closed, or a deputy says that it has the show.

**A failed first try.** When the stopped conductor was continued it heard of the old death, and had the healthy successor restarted. A keeper now takes no order from a conductor that it knows to be deposed.

**Tests.** `test_t100_t107_` in `tests/cluster/test_deputys_promises.py`.
