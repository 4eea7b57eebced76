# G2013: four checks that could be skipped

**Found by** a reviewer, a model, in the code and the manual. No tester had shown any of them on a running cluster.

**A local proxy with no forwarding header** let anybody act, since its connections come from loopback. Asking everybody for the credential would break the documented use of the page by local programs. So the page now asks the kernel whose socket the far end is, and trusts only its own user and root. It also takes HTTP/1.0 for a proxy's, as nginx sends that by default. **This part is not wholly fixed.** A proxy that runs as the page's user or as root, speaks HTTP/1.1, adds no header, and names a loopback host sends exactly what a local program does. Nothing can tell those apart. Asking the kernel more, such as whether the caller also holds a connection from another machine, was weighed later. But that is just what the SSH tunnel of the manual holds, and so does any local program with a port of its own. So the only fix is to ask everybody for the credential, and local programs are promised that they need none. The cost is that another local user's program, or one that speaks HTTP/1.0, now needs the credential.

**A relay with a site file from before 0.4.0** took any signature, and only warned. It still runs and warns, but speaks and states only format 1. So the leader refuses format 2 by that roof's name, and says why, and in format 2 the roof is refused like any node that cannot read the format. No network in format 2 thus has a roof in use that takes any signature; in format 1 the hole stays until the file is replaced. The first fix had the relay refuse to start. That was undone, since released site files must open whole, and a show upgrades one node at a time. The page writes the new files and lists them as due, and so does a repeated `setup`. Taking the public key from the air on first use was weighed, but it would trust the very thief that signatures are for.

**A head-end signed a digest from an unsigned baton**, which a stolen gateway can pass on. In format 2 the giver signs the baton, and the successor takes a digest only from a signed one. In format 1 there is no signature, so up to two pictures before a hand-over stay unsigned, and viewers do not get them.

**A question with a wrong tag was answered**, which used up that frame's one answer to a booting neighbour. The check had been left out because the asker does not know which key is in use. It now asks under each of its keys in turn, and the neighbour takes any key that it has. An asker of 0.5.0 uses only its oldest key. It gets no answer from a neighbour that has dropped that key, as during a second change of key, until it has its own new file. A recording of a real question is still answered, and tells only the time.

**Tests.** tests/web/test_silent_proxy.py, tests/head_end/test_signed_baton.py, tests/standalone/test_handshake.py and tests/standalone/test_old_site_file.py.
