# Z5: a process that had used SRT aborted or hung as it exited

**Found by** the first run with [Z1](bug-Z1-tests-without-a-deadline.md)'s check of each worker's exit. All tests passed, and one worker had to be killed.

**Cause.** `srt_startup` starts a thread that frees closed sockets, and nothing called `srt_cleanup`. At exit that thread raced the library's static destructors. Of six
runs of the ingest tests, four ended in "double free or corruption".

**Fix.** The library is started once, and cleaned up at exit. Twelve runs then ended with 0.

**Test.** `test_no_thread_of_libsrt_is_left_to_race_its_destructors_at_exit`.

**Wrong guesses.** The worker's last test was a simulation of 900 relays, so I blamed a slow collection of its garbage. Alone, that test's worker left at once. I also thought of ending workers
with `os._exit`, which would have hidden this.

**Cost.** None measured.

The test's first form listed the threads once, and failed in CI: the kernel lists a joined thread for a moment more. It now waits for them to go.
