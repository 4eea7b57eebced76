# E8: the etcd that is fetched had no build for Arm

**Found in** the project's own documents.

**Cause.** conda-forge was the only source, and builds etcd only for x86.

**Fix** (`fetching.py`). If it has none, the system's own `etcd-server` package is downloaded with apt and unpacked, without root. That covers Debian, Raspberry Pi OS and Ubuntu,
where their package is new enough. Elsewhere one line says to put etcd on PATH.

**Not built:** etcd's own release files, or a build from source. Neither could be tried.

**Tests.** `tests/store/test_fetching.py`, with stand-ins for apt. The real path was run on x86, and `benchmarks.store_faults` passed on the 3.4.23 that it gave. No Arm machine was tried.

**Cost.** None.
