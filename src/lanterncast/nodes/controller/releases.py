"""Which release each node has stated that it runs, and whether all of them can read a format.

Invariant: a node counts as able only by its own recent word, so one that is away holds a new format up.
"""

from collections.abc import Collection, Iterator

from lanterncast.model.alteration import named
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.relay.reports import REFRESH_S
from lanterncast.protocol.messages.cable import GATEWAY, KeyFact, ReleaseFact
from lanterncast.protocol.net.bulletins import RELAY, Stated
from lanterncast.protocol.net.releases import OLD_SITE_FILE, STATED_EVERY_S, Release

MISSED = 3
"""A node's word counts until it has failed to repeat it so many times."""


class Releases:
    def __init__(self, mesh: Mesh) -> None:
        self.cabled: Collection[str] = ()
        """The names of the head-ends and controllers."""
        self._frames = mesh.radio.frames
        self._words: dict[str, tuple[int, int, Stated]] = {}
        """By node: the frame of its last word, for how many frames that counts, and the word."""
        self._digests: dict[int, tuple[int, int]] = {}
        self._key_serials: dict[int, tuple[int, int]] = {}
        """Both are by relay, each after the frame in which it was stated."""

    def hear_cable(self, frame: int, name: str, release: Release) -> None:
        """Takes a node's statement, or the greeting of one that was refused."""
        name = name.replace(GATEWAY, RELAY)
        self._words[name] = frame, self._frames(2 * MISSED * STATED_EVERY_S), Stated(name, release)

    def hear_fact(self, fact: ReleaseFact) -> None:
        name, lasts = f"{RELAY} {fact.origin}", self._frames(MISSED * REFRESH_S)
        self._digests[fact.origin] = max(
            self._digests.get(fact.origin, (0, 0)), (fact.frame, fact.site_digest)
        )
        if fact.frame > self._words.get(name, (-1,))[0]:
            release = Release(fact.version, fact.oldest_format, fact.newest_format)
            joined = None if fact.up_s is None else fact.frame - self._frames(fact.up_s)
            self._words[name] = fact.frame, lasts, Stated(name, release, joined, fact.site_digest)

    def hear_key(self, fact: KeyFact) -> None:
        last = self._key_serials.get(fact.origin, (0, 0))
        self._key_serials[fact.origin] = max(last, (fact.frame, fact.serial))

    def key_serial(self, frame: int, mesh: Mesh) -> int:
        """Old words do not count, since a thief's must end with the stolen key."""
        since, said = frame - self._frames(MISSED * REFRESH_S), self._key_serials.items()
        return max((n for relay, (at, n) in said if at >= since and relay not in mesh.retired), default=0)

    def last_digests(self, frame: int) -> Iterator[tuple[int, int, int]]:
        """Yields those of `Survey.last_digests`."""
        heard = {word.relay for word in self.stated(frame) if word.site_digest is not None}
        return ((relay, *last) for relay, last in self._digests.items() if relay not in heard)

    def stated(self, frame: int) -> Iterator[Stated]:
        """Yields the words that still count."""
        return (word for said, lasts, word in self._words.values() if frame <= said + lasts)

    def objection(self, frame: int, mesh: Mesh, wanted_format: int) -> str:
        """Returns why that format must not be used, or nothing if every node speaks it."""
        nodes = {name: name for name in self.cabled}
        nodes |= {f"{RELAY} {n}": site.id for n, site in enumerate(mesh.relays) if n not in mesh.retired}
        releases = {word.node: word.release for word in self.stated(frame)}
        silent = [nodes[name] for name in nodes.keys() - releases.keys()]
        others = [n for n in nodes.keys() & releases.keys() if not releases[n].speaks(wanted_format)]
        unable = [nodes[n] for n in others if not releases[n].has_old_site_file]
        outdated = [nodes[n] for n in others if releases[n].has_old_site_file]
        reasons = [f"{named(unable)} cannot read it"] * bool(unable)
        reasons += [f"{named(outdated)} cannot read it with {OLD_SITE_FILE}"] * bool(outdated)
        reasons += [f"{named(silent)} stated no release lately"] * bool(silent)
        return f"format {wanted_format} is not used, since {', and '.join(reasons)}" if reasons else ""
