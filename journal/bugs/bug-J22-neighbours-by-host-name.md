# J22: AREDN's `link_info` was left unread, and links were made up by range

**Found by** an independent tester, a model.

**Cause.** The list was found, but it names `ash` as `ash.local.mesh` under an IP address, and only exact ids counted. The check before links are made up looked for exact ids too.

**Fix** (`maps/importing/names.py`). One place now says which site a name means, for lists of links and of neighbours alike. It knows host names with a domain or an
interface's prefix, and a site's own IP and MAC addresses. Two different domains are two hosts. If neighbours are listed by host name or address, or with a quality,
and none is a site, `import` stops. AREDN's `XLINK` and `SUPERNODE` links are off the channel.

**Not checked.** No real AREDN map was at hand. The fields are those of two public programs that read or imitate its `sysinfo.json`.

**Tests.** tests/maps/test_network_names.py.
