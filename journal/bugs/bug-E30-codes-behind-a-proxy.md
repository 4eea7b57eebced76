# E30: behind a proxy, the printed codes sent phones to 127.0.0.1

**Found by** an independent tester, a model (`proxy-sends-viewers-to-loopback.py`).

**Cause.** The sheet believed `X-Forwarded-Host`, but the three redirects (the front port's quick one, its ordinary one, and a relay's) read only `Host`, where many proxies name their upstream.
The sheet itself ignored `Forwarded`, and took a chain's list of hosts for one name.

**Fix.** All four ask `asked_host` in model/proxies.py. The guard still reads `Host` alone, since a hostile page can set the other headers.

**Tests.** Those that name E30 in `tests/viewers/test_links.py`.

**Cost.** The quick answer scans the whole request for three headers; that was not timed. A proxy that passes the name on in none of them cannot be helped, and the sheet prints no codes for it by default.
