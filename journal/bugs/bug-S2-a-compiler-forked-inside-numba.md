# S2: a cold start compiled the planner on one core

The other compilers were forked at the first miss in the cache, which is inside numba's compilation of a function. A child that needed that function took it for a recursion, and gave up in silence. The parent then did its work too, so only the time showed it.

The first miss now leaves numba, and the part begins again after the forks. In `tests/machines/test_compilation.py` the second function now calls the first, which failed before.
