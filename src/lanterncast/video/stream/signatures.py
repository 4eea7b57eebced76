"""Signed video: what the head-end appends to each layer, and how that is checked (journal/signed-video.md).

Every layer ends with the *tag* of the layer above it, so a genuine base vouches for the rest. Bases are
signed in groups. A running digest takes in each of them, and the last one carries its signature.

A viewer may begin at any keyframe. So a keyframe is a group by itself, and states the digest of the unsigned
pictures before it, which its signature thereby covers too.
"""

import struct
from collections.abc import Callable, Iterator, Sequence
from hashlib import sha256
from typing import NamedTuple

from lanterncast.video.stream.picture import EncodedPicture

GROUP_PICTURES = 3
TAG_BYTES, SIGNATURE_BYTES = 10, 64
"""A forger must match one given tag while its picture is live, so 80 bits are ample."""
ADDED_BYTES = TAG_BYTES + 1 + SIGNATURE_BYTES / GROUP_PICTURES, TAG_BYTES
"""What signing adds to a base on average, and to each other layer."""
NOTHING = bytes(TAG_BYTES)
"""The digest of no pictures, and the tag of no layer."""

_USE = b"lanterncast video 1"
_HEAD = struct.Struct("<II?")
_UNSIGNED, _SIGNED = b"\x00", b"\x01"


class Base(NamedTuple):
    """A picture's base layer as it travels, with what its record says of it."""

    number: int
    frame: int
    keyframe: bool
    data: bytes


class Signer:
    def __init__(self, sign: Callable[[bytes], bytes]) -> None:
        self.unsigned = NOTHING
        """The digest of the pictures since the last signature. A successor may go on from it."""
        self._sign, self._count = sign, 0

    def signed(self, picture: EncodedPicture) -> EncodedPicture:
        """Call for each picture in turn."""
        layers, tag = list(picture.layers), NOTHING
        for at in range(len(layers) - 1, 0, -1):
            layers[at] += tag
            tag = _tag(picture.number, layers[at])
        body = layers[0] + tag + self.unsigned * picture.keyframe
        head = _HEAD.pack(picture.number, picture.frame, picture.keyframe)
        self.unsigned, self._count = _digest(self.unsigned, head, body), self._count + 1
        if picture.keyframe or self._count == GROUP_PICTURES:
            layers[0] = body + self._sign(_USE + head + self.unsigned) + _SIGNED
            self.unsigned, self._count = NOTHING, 0
        else:
            layers[0] = body + _UNSIGNED
        return picture._replace(layers=layers)


def has_signature(base: bytes) -> bool:
    return base.endswith(_SIGNED)


def genuine(bases: Sequence[Base], verify: Callable[[bytes, bytes], bool]) -> Iterator[Base]:
    """Yields those that a signature among them covers. `verify` takes the words and their signature."""
    group, unsigned = list[Base](), NOTHING
    for base in bases:
        body, head = _body(base.data), _HEAD.pack(base.number, base.frame, base.keyframe)
        if base.keyframe and body[-TAG_BYTES:] != unsigned:
            group, unsigned = [], body[-TAG_BYTES:]
        elif group and base.number != group[-1].number + 1 and not base.keyframe:
            group, unsigned = [], NOTHING
        group.append(base)
        unsigned = _digest(unsigned, head, body)
        if has_signature(base.data):
            if verify(_USE + head + unsigned, base.data[len(body) : -1]):
                yield from group
            group, unsigned = [], NOTHING


def plain_layers(base: Base, upper: Sequence[bytes]) -> list[bytes]:
    """Returns what the encoder made of a genuine base, and of the layers above it until one is forged."""
    body = _body(base.data)
    tagged = [body[:-TAG_BYTES] if base.keyframe else body]
    for layer in upper:
        if not tagged[-1].endswith(_tag(base.number, layer)):
            break
        tagged.append(layer)
    return [layer[:-TAG_BYTES] for layer in tagged]


def _body(base: bytes) -> bytes:
    return base[: -1 - SIGNATURE_BYTES * has_signature(base)]


def _tag(number: int, layer: bytes) -> bytes:
    return _digest(NOTHING, _HEAD.pack(number, 0, False), layer)


def _digest(before: bytes, head: bytes, body: bytes) -> bytes:
    digest = sha256(before + head)
    digest.update(body)
    return digest.digest()[:TAG_BYTES]
