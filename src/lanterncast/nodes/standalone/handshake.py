"""How a relay that has only backhaul tells a live neighbour from a recording, once it has booted.

It has no clock to go by. So it sends a number drawn for this boot to whoever it hears, and a neighbour that
is carrying the stream answers with its frame, under a tag that covers that number.

A relay that knows that frame to have been used asks again in a later lap (`mac.keyring`). The neighbour then
enters that lap, and so does all the city.

Invariant: until it has an answer, a relay takes no packet. After that it takes none from before the answer.
Only a question under one of the network's keys is answered. Its asker cannot know which are in use, and so
asks under each of its own in turn.
"""

from collections.abc import Callable, Collection, Mapping
from hmac import compare_digest
from itertools import cycle
from struct import Struct

from lanterncast.model.mesh import Radio
from lanterncast.nodes.standalone.replay_mark import Mark
from lanterncast.protocol.mac.authentication import SKEW_S, Authenticator
from lanterncast.protocol.mac.keyring import Keyring, Lap
from lanterncast.protocol.mac.layout import HEADER, TAG_BYTES

_OPENING = b"\xff" * 8
"""No header of a packet begins so."""
_QUESTION, _ANSWER = b"Q", b"A"
_WORDS = Struct("<8scHI8s")
"""The opening, the kind, the sender, a frame, and the asker's number."""


class Handshake:
    def __init__(
        self,
        relay: int,
        far_ends: Collection[int],
        radio: Radio,
        keys: Mapping[int, bytes],
        mark: Mark,
        nonce: bytes | None,
        send: Callable[[int, bytes], None],
    ) -> None:
        """A relay that knows the time has no `nonce`, and only answers."""
        self.is_sure = nonce is None
        self._relay, self._far_ends, self._nonce, self._send = relay, far_ends, nonce or b"", send
        self._keyring, self._mark, self._skew_frames = Keyring(keys), mark, radio.frames(SKEW_S)
        self._key_frames = sorted(keys)
        self._to_try = {far_end: cycle(self._key_frames) for far_end in far_ends}
        self._asking: tuple[int, Lap] | None = None
        """The frame of the last answer, and the lap that this relay wants."""
        self._told: set[int] = set()

    def begin_frame(self) -> None:
        """Each neighbour is sent at most one question or answer in a frame."""
        self._told.clear()

    def takes(self, packet: bytes, own: Authenticator, *, is_carrying: bool) -> bool:
        """Returns whether the packet is not for the radio. `is_carrying`: this relay runs an epoch."""
        if not packet.startswith(_OPENING):
            if not self.is_sure:
                self._ask(HEADER.unpack(packet[: HEADER.size])["sender"])
            return not self.is_sure
        words, tag = packet[:-TAG_BYTES], packet[-TAG_BYTES:]
        if len(words) == _WORDS.size:
            _, kind, sender, frame, nonce = _WORDS.unpack(words)
            lap = self._keyring.lap_of(frame, words, tag)
            if kind == _QUESTION and self.is_sure and is_carrying and (lap or self._is_keyed(words, tag)):
                if lap and lap.key_frame == own.lap.key_frame:
                    own.enter(lap)
                self._tell(sender, _ANSWER, nonce, own.not_before_frame, own.lap)
            elif kind == _ANSWER and lap and nonce == self._nonce and not self.is_sure:
                self._hear_answer(frame, lap, own)
        return True

    def _is_keyed(self, words: bytes, tag: bytes) -> bool:
        """Release 0.5.0 asks as of frame 0, under the oldest key that it has."""
        return any(compare_digest(tag, self._keyring.tag(Lap(first), words)) for first in self._key_frames)

    def _ask(self, far_end: int) -> None:
        if far_end in self._far_ends and far_end not in self._told:
            first = next(self._to_try[far_end])
            self._tell(far_end, _QUESTION, self._nonce, *(self._asking or (first, Lap(first))))

    def _hear_answer(self, frame: int, lap: Lap, own: Authenticator) -> None:
        self._asking = frame, (wanted := self._mark.lap_for(frame + self._skew_frames))
        if lap >= wanted:
            self.is_sure = True
            own.enter(lap)
            own.pass_over(frame)

    def _tell(self, far_end: int, kind: bytes, nonce: bytes, frame: int, lap: Lap) -> None:
        if far_end in self._far_ends and far_end not in self._told:
            self._told.add(far_end)
            words = _WORDS.pack(_OPENING, kind, self._relay, frame, nonce)
            self._send(far_end, words + self._keyring.tag(max(lap, self._keyring.first_lap(frame)), words))
