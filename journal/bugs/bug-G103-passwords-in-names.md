# G103: a camera's password reached the public page and the log

**Found by** an independent tester, a model, on real processes. `rtsp://user:Harbour2027/x@host/` was named `rtsp://user:Harbour2027`. A password in a path was logged whole.

**Cause.** `name_of` looked for the `@` only before the first slash, and kept the path. Python's errors for a malformed URL also quote parts of it.

**Fix.** A URL is named by its scheme, host and port, and only if those cannot be part of a password. The log adds a path only if it is just a film's name. A malformed address gets an error of our own, which says how to write a password, and is not dialled: FFmpeg took the user's name for a host, and sent it the rest.

**Tried or weighed.** Cutting at the last `@` would show the end of `?password=a@b`. Refusing the address at the start would keep a show down for a mistake in a backup.

**Test.** tests/sources/test_secrets.py.

**Cost.** Two cameras behind one host and port have the same name in the log.
