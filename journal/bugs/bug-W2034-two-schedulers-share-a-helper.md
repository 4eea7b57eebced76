# W2034: `compare` ran one scheduler with another's modules

**Found by** a model as tester. Two versions lay in `v1/` and `v2/`, each with its own `settings.py`. The second was reported at 2.0 Mbps, where it gives 0.4, and that result was stored and reused.

**Cause.** All schedulers were loaded into the process from which every run is forked, so they shared one `sys.path` and one set of modules.

**Fix.** A scheduler is loaded only in its own runs. A process of its own tries it first, so that a wrong one is still refused at once. A program that gives the API several files has only one process, so there the modules beside one file are set aside while another folder's are in use.

**Weighed.** Setting modules aside is not enough for `compare`: two schedulers in one folder may each set a constant in a helper that they share.

**Cost.** Each run imports its scheduler again. An edit to the scheduler during a comparison now stops it, as an edit to a module that it imported late always did. Results that 0.5.0 stored are another build's, and are never reused.

**Tests.** Those named W2034 in tests/comparison/test_command.py.
