"""Pictures into layers that fit their slots.

Each layer has a VP9 encoder and a thread of its own, so the layers work on different pictures at once. They
also open at once, since on busy cores one thread alone would keep a restarted head-end dark for over 3 s.
"""

from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder
from lanterncast.video.encoding.budget import Budget
from lanterncast.video.encoding.layer import Coded, Drafter, Job, LayerEncoder
from lanterncast.video.encoding.rate import STEPS_TO_HALVE
from lanterncast.video.sources.pattern import Picture
from lanterncast.video.stream import slices
from lanterncast.video.stream.picture import PICTURES_PER_S, budget_bytes_per_s
from lanterncast.video.stream.sizes import check_layers, picture_size
from lanterncast.video.stream.vp9 import COARSEST

MIN_LAYER_KBPS = 40


def check_encodable(radio: Radio, layers: Sequence[Layer]) -> None:
    check_layers(layers)
    for number, layer in enumerate(layers, 1):
        if (kbps := budget_bytes_per_s(radio, layer) / 125) < MIN_LAYER_KBPS:
            raise UserError(
                f"layer {number}'s slots carry {kbps:.0f} kbps; video needs {MIN_LAYER_KBPS} or more"
            )


class Encoder:
    """Every call returns at once, with a future for each layer. Each layer finishes its pictures in order."""

    def __init__(
        self,
        radio: Radio,
        layers: Sequence[Layer],
        sound_bytes_per_s: float = 0,
        added_bytes: tuple[float, float] = (0, 0),
    ) -> None:
        """`added_bytes` are appended later to each picture's base, and to each of its other layers."""
        check_encodable(radio, layers)
        base_bytes = sound_bytes_per_s / PICTURES_PER_S + slices.BASE_BYTES + added_bytes[0]
        size = picture_size(layers)
        # The first encoder fills libvpx's global tables, so it opens alone.
        self._drafter, self._drafts = Drafter(size), ThreadPoolExecutor(1, "drafts")
        threads = [ThreadPoolExecutor(1, f"layer-{index + 1}") for index in range(len(layers))]
        opening = [
            thread.submit(
                LayerEncoder, index, size, Budget(radio, index, added_bytes[1] if index else base_bytes)
            )
            for index, thread in enumerate(threads)
        ]
        self._layers = [(layer.result(), thread) for layer, thread in zip(opening, threads, strict=True)]
        self._base = Budget(radio, 0)
        self._base.resize(layers[0].slots)

    @property
    def needs_drafts(self) -> bool:
        """Whether the picture is so detailed that the base's keyframes might be blurred without."""
        return self._layers[0][0].keyframe_coarseness > COARSEST - 1.5 * STEPS_TO_HALVE

    def draft(self, picture: Picture, until: int) -> Future[Coded]:
        """Begins the base of a keyframe that is still some ticks away, for its `Job`."""
        return self._drafts.submit(self._drafter.draft, picture, self._base.keyframe_bytes(until))

    def encode(self, job: Job) -> list[Future[Coded]]:
        futures: list[Future[Coded]] = []
        for layer, thread in self._layers:
            futures.append(thread.submit(layer.encode, job, futures[-1] if futures else None))
        return futures

    def repeat(self, ladder: Ladder) -> list[Future[Coded]]:
        """The last picture again. It takes no time, and the next one gets its bytes."""
        return [thread.submit(layer.repeat, ladder) for layer, thread in self._layers]

    def replay(self, stored: list[bytes], ladder: Ladder) -> list[Future[Coded]]:
        """Counts a picture that was encoded earlier. Only a keyframe can be encoded after it."""
        pairs = zip(self._layers, stored, strict=True)
        return [thread.submit(layer.replay, data, ladder) for (layer, thread), data in pairs]

    def close(self) -> None:
        for layer, thread in self._layers:
            thread.shutdown()
            layer.close()
        self._drafts.shutdown(cancel_futures=True)
        self._drafter.close()
