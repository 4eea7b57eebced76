# T75: a controller that could not use its folder ended every start, if it shared its machine

**Found by** an independent tester, a model, who tried T66's fix with `store/controller-2` a link to a disk that was not mounted. There was no video in 70 s.

**Cause.** The controller's keeper made the folder before it dialled. Its error ended the whole command, and never reached the conductor, which decides whom a run can do without.

**Fix.** The keeper dials whatever its disk does (`testbed/controller_folder.py`). It tries the folder again before each start, and reports a failure as its node's. The same script then had video after 7 to 8 s.
A folder that another run holds is still refused at once.

**Tests.** Those that name T75 in tests/testbed/test_controller_folders.py.

**Cost.** The record has a `restart` and a `kill` from `outside` for each try.

**A limit remains,** as a second tester's script shows. Where one command has the head-end and every controller, as `run --state` does, no watermark is handed on, so the store waits for that controller (T18). Such a command used to exit 2, and now waits and says why.
Handing one on under the name of the state's folder was considered and not built: it would not outlast the reboot that loses a mount, and it changes the store's proof. The last test in that file checks that it waits, says for whom, and goes on once the disk is back.
