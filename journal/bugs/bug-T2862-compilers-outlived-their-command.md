# T2862: compilers outlived the command that started them

**Found by** a tester (a model), as a lead in `finds/fourth-orders/FINDS.md`. **Fixed.**

After SIGHUP, SIGTERM or SIGKILL of `prepare`, its compiler went on. The translation of the relay had the same fault, and left its folder too. The manual promises that all processes and temporary files go with their command.

**Cause.** Neither was tied to its parent. The kernel's signal at a parent's death would not reach the C compilers that the translation starts.

**Fix.** Both run in a `scratch_group`, whose first process waits on a pipe and kills the group when that closes. The translation works in a `scratch_folder`. It costs a shell or two while something is compiled.

**Test.** `test_t2862_...` in tests/system/test_prepare.py kills the command above a stand-in compiler that has a child. Both cases were seen to fail.
