# T1027: an etcd that cannot start was accepted

**Found by** a model that read etcd's source. From 3.4.28, etcd's own builds have a gRPC that refuses a Unix address with a host, which is what we give it. It was shown only with a stand-in, and no such etcd has been run here.

**Options.** A longer list of unfit versions would be wrong both ways, since distributions build etcd with their own gRPC. It would also leave an Arm machine with none, where the system's package is all that can be fetched.

**Fix.** An etcd later than 3.4.27 is started once, alone, with the arguments that a controller gives it. If it ends with an error before its gateway answers, it is passed over, and the message gives its last words.
A full or slow disk does not count against it. The trial of a working etcd took under 0.2 s.

**Tests.** Those named T1027 in `tests/store/test_binary.py` and `tests/store/test_etcd_process.py`.
