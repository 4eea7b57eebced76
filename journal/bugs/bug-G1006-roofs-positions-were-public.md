# G1006: roofs positions were public

Off loopback, anybody who had a viewer's link could read `/mesh` and `/page/mesh`, with every roof's position.

**Cause.** The guard checked only actions.

**Fix.** It now lets a stranger read only a list of public paths, on every front port and in `lanterncast page`. The door's cache for floods bypassed the guard, and keeps to the same list. `--publish-map` opens the rest. A browser sends no `Origin` with a GET, so behind a proxy that names no scheme the guard reads `Referer`.

**Tests.** tests/web/test_private_map.py.
