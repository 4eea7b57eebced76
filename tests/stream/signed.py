"""A head-end's key for video."""

from lanterncast.protocol.messages.signing import public_key, signature_of
from lanterncast.video.stream.picture import EncodedPicture
from lanterncast.video.stream.signatures import Signer

PRIVATE_KEY = bytes(range(32))
PUBLIC_KEY = public_key(PRIVATE_KEY)


def new_signer(key=PRIVATE_KEY):
    return Signer(lambda words: signature_of(words, key))


def as_sent(pictures):
    """Takes each picture's layers and whether it is a keyframe, and returns its layers once signed."""
    signer = new_signer()
    return [signer.signed(EncodedPicture(0, 0, keyframe, layers)).layers for keyframe, layers in pictures]
