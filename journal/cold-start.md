# Compiling at a cold start

A first run compiled the planner for 65 s and then the air for 52 s, on a busy machine, and said nothing after its first line. The aim is a minute.

| Option | Result | Kept? |
|---|---|---|
| Native code calls twins that have no wrapper for Python | The air fell from 52 to 39 s. The planner rose from 65 to 71, since many of its functions are called both ways. It needs numba's private names. | No, but for dropping the wrapper for C, which nothing uses. That was not measured alone. |
| Run the warm-up as plain Python, note the types, and compile each function in a pool | Not built. The air's code has intrinsics, and cannot run as Python. | No |
| A file that says that the cache is warm, and subprocesses otherwise | Not built. Bad input would be refused only after the compiler had run. | No |
| **At the first miss in the cache, fork one process for each other part** | 51 s on six cores of a busy machine, the relay included. A warm start forks nothing. | Yes |

The air is now the longest part, and over half of it is one function, `play`. numba optimises each helper again inside every caller above it.

## It had grown to 76 s

Each row is one run on four cores of a busy machine, with the changes above it.

| Change | Seconds | The longest part |
|---|---|---|
| None | 76 | The air |
| The radios' hearing and sending, 32 of the air's 71 s of CPU, are a part of their own | About 62 | The planner |
| The repairs' compiler no longer dies ([S2](bugs/bug-S2-a-compiler-forked-inside-numba.md)), and patches are a part | 52 | The air |

It is about 150 s of CPU in all, so two cores cannot do it in a minute.
