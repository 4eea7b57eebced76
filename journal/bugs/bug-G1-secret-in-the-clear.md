# G1: the page's credential was the cluster's secret, and crossed plain HTTP

**Found by** the project's own documents. Whoever overheard one action could act again, join the cluster as any role, and reach the store.

**Fix.** The first build of 0.3.0 made it (page-credential.md): a random credential of the page's own, asked for and taken only over TLS or from the air's machine.
I then went through what still crosses in the clear. Pages, `/status`, `/metrics` and video hold neither value. The page's certificate is public, and its key is an HMAC of the secret.
Lines between machines use TLS and sealed UDP. The page never asks for the credential on an insecure origin. One hole was left: a plain HTTP proxy that said so in `Forwarded`,
or as a list in `X-Forwarded-Proto`, got a 401, which invites the credential. It now gets 403.

**Tests.** Those that name G1 in `tests/web/test_operator_port.py`, `test_proxies.py` and `test_operator_page.py`. They failed with one value for both jobs, and without the check for TLS.

**What it cannot do.** A program that volunteers the credential over plain HTTP is refused and told to replace it, but a listener then has it. It admits nobody to the cluster or the store.
A secret that 0.2.0 has sent over a network must be replaced, by writing a new one into every machine's `secret`. An RTMP key crosses in the clear, as docs/video.md says.

**Cost.** Programs must use `page-credential`, and HTTPS from another machine.
