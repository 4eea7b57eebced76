# W14: old compiled code ran on after an upgrade

**Found by** the project's own documents: docs/architecture.md told developers to delete the files by hand.

**Cause.** Numba looks only at the function's own file, but freezes the functions and constants that it uses from others.

**Fix.** The cache is keyed by the text of the module and of all that it imports from the package. Keying it by the version would have missed an
editable install, and by the whole package would compile everything again after any edit.

**Tests.** `tests/model/test_compiled_cache.py`.

**Cost.** Those source files are read once at each start. Files of earlier code stay on disk.
