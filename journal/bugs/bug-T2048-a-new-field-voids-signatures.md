# T2048: a new field in a commit voids its signature for the release before

**Found by** a model's review of the design, and shown by a tester (a model) on a patched build: with
`remark: str = ""` in `Commit`, a head-end of 0.5.0 dropped every commit in silence once the last old
controller had gone.

**Cause.** A reader checks a signature over its own encoding of the message. `Commit` writes every field, even
at its default, so two releases encoded one commit differently.

**Fix.** A commit's signature covers the fields that 0.5.0 always wrote, and any later one only where it is set.
A new field is set only in a newer format, which its readers speak, so all readers of a message encode it alike.
`messages/formats.py` states the rule. A head-end now logs why it drops a commit.

This release speaks formats 1 and 2. A new network begins in 2 (`first_format` in `network.json`, which a folder
of 0.5.0 does not gain, so that 0.5.0 can still read it). The emulator always uses the newest.

**Not chosen.** Signing the bytes as sent needs an envelope that 0.5.0 cannot read. It would have stood beside the
old check for as long as format 1 is spoken, and adds nothing while the rule above holds.

**Cost.** One more pass over a commit's top level when it is signed or checked. In format 2 each chunk of a slot
table has one more byte.

**Tests.** `tests/released/test_format_1.py` holds every signed message as 0.5.0 wrote it, so any change that
alters their encoding fails there.
