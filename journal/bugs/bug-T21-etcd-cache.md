# T21: a cleared or torn cache left no etcd

**Found by** two independent testers, both models. After the cache was cleared, a controller that died crashed at every restart. After etcd's file was emptied, as by a power
cut, every start failed.

**Causes.** The path was found once and trusted. And the installer linked the file to its own store of packages, so both were torn, and installing again linked the same file.

**Fix.** The path is checked before each member starts. The launcher holds the file open, so a deleted etcd is put back with no network. Installing is done in a folder of its
own, from nothing, and the program gets its name only once it is synced.

**Tests.** The two that name T21 in `tests/store/test_binary.py`.

**Cost.** Mending a torn etcd needs the network again.
