# E2: no https source opened on Debian

**Found by** an outside check, a model.

**Cause.** The TLS library in PyAV's wheel looks for roots only in /etc/pki/tls/cert.pem.

**Fix.** It is given the system's roots, with the check on. FFmpeg does not pass them on to a playlist's segments, so Python fetches those.

**Test.** `test_e2_https_…` in tests/video/test_fetching.py, which also sees an unknown signer refused.

**Cost.** Encrypted segments and byte ranges do not play that way.
