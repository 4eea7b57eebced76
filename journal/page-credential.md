# The page's credential

## The problem

Beyond loopback an action carried the cluster's secret in a plain HTTP header. Whoever overheard one click could join
the cluster as any role.

## Options

A credential of its own mends the second half. These were weighed for the first, and only the last was built.

| Option | Why not |
|---|---|
| A MAC on each action | Browsers give WebCrypto only to secure pages, so it needs SHA-256 written by hand. The page that takes the credential could still be replaced on its way. |
| HTTP Digest | Browsers do not sign the body, which is the action, and they fall back to Basic if asked. |
| Refuse all but tunnels and proxies | Safe, but the operator with only a phone cannot act. |
| TLS on a second port | Every cluster folder and firewall would need another port. |
| TLS on the same port | Chosen. The front port already peeks at a connection's first bytes, and a TLS hello begins with 0x16. |

The certificate follows from the cluster's secret, with a deterministic signature, so a browser's exception and curl's
pin outlast restarts. It is P-256, because browsers refuse the Ed25519 that the machines use among themselves.

A plain request from another machine gets 403 and never 401, so no client is invited to send the credential.

## The price

A browser warns once about the certificate. It also blocks the relay's plain HTTP video inside the HTTPS page, so an
operator on another machine watches in one tab and acts in another.

## The rules in 0.5.0

On loopback, which is the default, any program on the machine may look and act, but no other website.

`lanterncast page` makes a credential if its folder has none. A browser's tab keeps it until it is closed. The run's log has the certificate's fingerprint as well as its pin. `Forwarded` and `Via` also count as forwarding headers. Without `X-Forwarded-Proto: https`, only a browser's requests are taken from a proxy.
