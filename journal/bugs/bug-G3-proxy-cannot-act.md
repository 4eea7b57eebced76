# G3: behind a proxy, a port on loopback refused even the right credential

**Found by** two independent testers, both models, before and after the first build of 0.3.0.

**Cause.** The guard checked `Host` and `Origin` before it noticed the proxy. One that keeps `Host` failed the first, and one that rewrites it failed the second. `run` on loopback never printed the credential.

**Fix.** A request with any of six proxy headers needs the credential, and so needs no check of `Origin`: another site neither knows the credential nor may send the header. `run` always prints it.
Simply answering every such request would have let a site that points its name at loopback read `/status`, since its script can add the header. But its browser puts the page's own port
in `Host`, and a proxy's public address has another, so that case is still refused. Through a tunnel on another port such a site could look, but not act.

**Tests.** `tests/web/test_proxies.py`.

**The lead** was that anyone may act through a proxy that sets no header. That is so, and has no cure while local programs may act: the request is byte for byte one of theirs. The docs name the headers.

**Cost.** A local program that sends `Via` or `X-Forwarded-Proto` now needs the credential.

**Its script and G430.** After G430's fix, the tester's script for G3 got 403. It sends the credential with `Origin: http://festival.example`, which is the very request
that G430's script wants refused, and the manual has always said that a credential sent in the clear is refused. A copy whose only change is `https://` in `Origin`
gets 200 through both kinds of proxy, with no `X-Forwarded-Proto`. The unchanged script will go on exiting 1.
