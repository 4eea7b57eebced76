# D7: etcd versions that are known to fail were used

**Found in** the project's own documents, and by a tester, a model, reading the code. 3.5.0 to 3.5.2 and 3.6.0 ran with a warning, and the first build of 0.3.0 dropped
the warning for the former. Under systemd, PATH may lack the 3.5 that wrote a folder; 3.4 then could not read it, which counted as damage.

**Cause.** One lower bound stood for fitness, and any failure of etcd stood for damage.

**Fix.** Those four versions are passed over like ones that are too old, and another is installed. Before an older folder is read, the version in its
database is compared with the program's. If the program is older, the controller stops with one line and the folder stays as it is. A folder of 0.3.0 holds
nothing of etcd's that is read again, so it needs no record of the version.

**Tests.** `tests/store/test_binary.py`, and `test_data_of_a_newer_etcd_is_not_called_damaged_and_is_left_as_it_is`. That one edits the version in a real
database of 3.4.

**Tried later** with Debian's 3.5.16 and 3.5.30. With each, a folder that 0.2.0 wrote under 3.4 went on under 3.5, and then under 3.4 again. One that 0.2.0 wrote under 3.5 was refused under 3.4 with one line
and no change, and then went on under 3.5. With 3.5.16 the store's tests pass, and `benchmarks.store_faults` lost none of 1,255 commits. Neither Debian nor conda-forge has a 3.6.

**Cost.** A machine with one of those versions, and no network, must be given another.
