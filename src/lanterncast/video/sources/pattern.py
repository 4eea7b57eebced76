"""The built-in moving picture, and the slate that stands in for a source that is away.

Both are functions of air time alone, so anyone can draw what a viewer should be seeing.
"""

import math
from functools import cache

import numpy as np
from numpy.typing import NDArray

from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size

Picture = NDArray[np.uint8]
"""I420: the rows of luma, then both half-size planes of colour."""

BAR_BITS = 24
"""Along the bottom edge, the tick in binary, most significant bit first."""
_BLACK, _WHITE, _GREY = 16, 235, 128
_LANTERNS = 10
_SKY_SHARE = 5 / 7
_GLYPHS = {
    "0": "111 101 101 101 111", "1": "010 110 010 010 111", "2": "111 001 111 100 111",
    "3": "111 001 111 001 111", "4": "101 101 111 001 001", "5": "111 100 111 001 111",
    "6": "111 100 111 101 111", "7": "111 001 001 001 001", "8": "111 101 111 101 111",
    "9": "111 101 111 001 111", ":": "0 1 0 1 0", ".": "0 0 0 0 1", " ": "0 0 0 0 0",
    "N": "1001 1101 1011 1001 1001", "O": "111 101 101 101 111", "S": "111 100 111 001 111",
    "I": "111 010 010 010 111", "G": "1111 1000 1011 1001 1111", "A": "111 101 111 101 101",
    "L": "100 100 100 100 111",
}  # fmt: skip


def planes(picture: Picture, size: Size) -> tuple[Picture, Picture, Picture]:
    colour = picture[size.height :].reshape(2, size.height // 2, size.width // 2)
    return picture[: size.height], colour[0], colour[1]


def read_tick(luma: Picture) -> int:
    """The tick that a decoded picture of any size shows."""
    height, width = luma.shape
    centres = ((np.arange(BAR_BITS) + 0.5) * width / BAR_BITS).astype(int)
    bits = luma[height - height // 40 - 1, centres] > _GREY
    return int("".join("01"[int(bit)] for bit in bits), 2)


class Pattern:
    """Lanterns rise over rippling water, under a clock.

    The ripples give every layer detail to add. The sky is still, which the encoder passes over quickly.
    """

    def __init__(self, size: Size) -> None:
        self._size = size
        self._horizon = round(size.height * _SKY_SHARE)
        self._ripples = [np.tile(_ripples(size, seed, fall), (2, 2)) for seed, fall in enumerate((1.3, 2.6))]
        self._lanterns = np.random.default_rng(0).random((_LANTERNS, 4)).tolist()
        self._glows = [_glow(max(2, size.height // share)) for share in (44, 34, 26)]
        self._night = np.empty((size.height * 3 // 2, size.width), np.uint8)
        for plane, shades in zip(planes(self._night, size), ((20, 80), (160, 140), (122, 108)), strict=True):
            plane[:] = np.linspace(*shades, len(plane), dtype=np.uint8)[:, None]

    def draw(self, tick: int) -> Picture:
        width, height = self._size
        picture = self._night.copy()
        luma, blue, red = planes(picture, self._size)
        water, (first, second) = luma[self._horizon :], self._ripples
        x, y = tick * width // 420 % width, tick * height // 700 % height
        np.add(first[y:, x : x + width][: len(water)], second[height - y :, :width][: len(water)], out=water)
        for index, (across, up, speed, sway) in enumerate(self._lanterns):
            glow = self._glows[index % len(self._glows)]
            across += 0.02 * math.sin(tick / 25 + sway * math.tau)
            rise = (up + tick * (1 + speed) / 500) % 1
            left, top = int(across * width) // 2, int((1 - rise) * (height + len(glow)) - len(glow)) // 2
            _blend(luma, glow, 2 * left, 2 * top, 215)
            _blend(blue, glow[::2, ::2], left, top, 60)
            _blend(red, glow[::2, ::2], left, top, 172)
        _stamp(picture, self._size, tick)
        return picture


def slate(size: Size, tick: int) -> Picture:
    picture = np.full((size.height * 3 // 2, size.width), _GREY, np.uint8)
    picture[: size.height] = 40
    _write(picture, size, "NO SIGNAL", size.height * 2 // 5)
    _stamp(picture, size, tick)
    return picture


def _stamp(picture: Picture, size: Size, tick: int) -> None:
    seconds, rest = divmod(tick, PICTURES_PER_S)
    clock = f"{seconds // 3600}:{seconds // 60 % 60:02}:{seconds % 60:02}.{rest * 10 // PICTURES_PER_S}"
    _write(picture, size, clock, size.height // 12)
    bits = tick >> BAR_BITS - 1 - np.arange(size.width) * BAR_BITS // size.width & 1
    luma, blue, red = planes(picture, size)
    luma[-size.height // 20 :] = np.where(bits, _WHITE - 50, _BLACK)
    blue[-size.height // 40 :] = red[-size.height // 40 :] = _GREY


def _write(picture: Picture, size: Size, text: str, top: int) -> None:
    rows = ["0" + "0".join(_GLYPHS[letter].split()[row] for letter in text) + "0" for row in range(5)]
    dots = np.pad([[dot == "1" for dot in row] for row in rows], ((1, 1), (0, 0)))
    scale = size.height // 45
    block = np.where(dots, _WHITE, _BLACK).astype(np.uint8).repeat(scale, 0).repeat(scale, 1)
    left = (size.width - block.shape[1]) // 2
    luma, *colours = planes(picture, size)
    luma[top : top + block.shape[0], left : left + block.shape[1]] = block
    for plane in colours:
        plane[top // 2 : (top + block.shape[0]) // 2, left // 2 : (left + block.shape[1]) // 2] = _GREY


@cache
def _ripples(size: Size, seed: int, fall: float) -> Picture:
    """Noise that wraps at its edges, with a spectrum that falls like a natural scene's."""
    down, across = np.fft.fftfreq(size.height)[:, None], np.fft.rfftfreq(size.width)
    spectrum = np.fft.rfft2(np.random.default_rng(seed).standard_normal((size.height, size.width)))
    field = np.fft.irfft2(spectrum / (np.hypot(down, 2 * across) + 6 / size.height) ** fall)
    return np.asarray(np.clip(38 + 13 * field / field.std(), 8, 110), np.uint8)


def _glow(radius: int) -> NDArray[np.float32]:
    y, x = np.ogrid[-2 * radius : 2 * radius, -2 * radius : 2 * radius]
    distance = np.hypot(x / 0.8, y) / radius
    halo = 0.45 * np.clip(2 - distance, 0, 1) ** 2
    ribs = 0.9 + 0.1 * np.cos(y * 18 / radius)
    return np.where(distance < 1, ribs, halo).astype(np.float32)


def _blend(plane: Picture, opacity: NDArray[np.float32], left: int, top: int, value: int) -> None:
    opacity = opacity[max(-top, 0) :, max(-left, 0) :]
    area = plane[max(top, 0) :, max(left, 0) :][: opacity.shape[0], : opacity.shape[1]]
    area[:] = area + (np.float32(value) - area) * opacity[: area.shape[0], : area.shape[1]]
