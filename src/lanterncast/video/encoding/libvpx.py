"""VP9 from the libvpx inside the PyAV wheel, with reference pictures of our own, which FFmpeg does not allow.

The wheel has no headers, so the structures of vpx_encoder.h and vp8cx.h are declared here, and their
layout is checked against the library's defaults before use.
"""

import ctypes
from ctypes import (
    POINTER,
    Structure,
    byref,
    c_char,
    c_char_p,
    c_int,
    c_int64,
    c_long,
    c_size_t,
    c_uint,
    c_ulong,
    c_void_p,
)
from enum import IntEnum
from functools import cache
from pathlib import Path
from typing import Any

import av
import numpy as np

from lanterncast.model.errors import UserError
from lanterncast.video.sources.pattern import Picture, planes
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.vp9 import COARSEST

FASTEST = 9

_ABI_MISMATCH = 3
_CONSTANT_RATE = 1
_FORCE_KEYFRAME = 1
_REAL_TIME, _GOOD_QUALITY = 1, 1_000_000
"""Deadlines, in microseconds, which libvpx takes only as a choice of method."""
_FRAME_PACKET = 0
_I420 = 0x102
_BT_709 = 2
_LAST = 1
_ONLY_LAST = 1 << 17 | 1 << 21 | 1 << 22 | 1 << 23
"""Neither refers to the second or the third reference, nor replaces them."""
_IN_NO_FRAME = 2
_FINEST_CHROMA = -15
"""At the coarsest quantizers, grey would otherwise take on a tint."""
_BLOCK, _SAMPLE_STEP, _WRONG_LEVELS = 32, 8, 24


class _Control(IntEnum):
    SET_REFERENCE = 1
    CPU_USED = 13
    TILE_COLUMNS = 33
    CONTENT = 43
    COLOR_SPACE = 46
    CHROMA_OFFSET = 67
    LOOP_FILTER_OFF = 69


def _unsigned(names: str) -> list[tuple[str, Any]]:
    return [(name, c_uint) for name in names.split()]


class _Config(Structure):
    _fields_ = (
        *_unsigned("g_usage g_threads g_profile g_w g_h g_bit_depth g_input_bit_depth"),
        *_unsigned("g_timebase_num g_timebase_den g_error_resilient g_pass g_lag_in_frames"),
        *_unsigned("rc_dropframe_thresh rc_resize_allowed rc_scaled_width rc_scaled_height"),
        *_unsigned("rc_resize_up_thresh rc_resize_down_thresh rc_end_usage"),
        ("rc_two_pass_buffers", c_void_p * 4),
        *_unsigned("rc_target_bitrate rc_min_quantizer rc_max_quantizer rc_undershoot_pct rc_overshoot_pct"),
        *_unsigned("rc_buf_sz rc_buf_initial_sz rc_buf_optimal_sz"),
        ("rc_two_pass_settings", c_uint * 4),
        *_unsigned("kf_mode kf_min_dist kf_max_dist ss_number_layers"),
        ("later_fields", c_char * 1024),
    )


class _Image(Structure):
    _fields_ = (
        *_unsigned("fmt cs range w h bit_depth d_w d_h r_w r_h x_chroma_shift y_chroma_shift"),
        ("planes", c_void_p * 4),
        ("stride", c_int * 4),
        ("later_fields", c_char * 256),
    )


class _Reference(Structure):
    _fields_ = (("kind", c_int), ("image", _Image))


class _Packet(Structure):
    _fields_ = (("kind", c_int), ("buf", c_void_p), ("sz", c_size_t))


@cache
def load_library() -> ctypes.CDLL:
    package = Path(av.__file__).parent
    bundled = [*package.parent.glob("av.libs/libvpx*"), *package.glob(".dylibs/libvpx*")]
    if not bundled:  # the system's may be of any age, and lay its structures out differently
        raise UserError("libvpx was not found: install the `av` package from its wheel")
    library = ctypes.CDLL(str(bundled[0]))
    library.vpx_codec_vp9_cx.restype = library.vpx_img_wrap.restype = c_void_p
    library.vpx_codec_error.restype = library.vpx_codec_error_detail.restype = c_char_p
    library.vpx_codec_get_cx_data.restype = POINTER(_Packet)
    library.vpx_codec_get_preview_frame.restype = POINTER(_Image)
    library.vpx_codec_control_.argtypes = [c_void_p, c_int]  # variadic: only the fixed arguments
    return library


class Vp9Encoder:
    """One stream of I420 pictures, at the quantizers that it is told. No call holds the GIL."""

    def __init__(self, size: Size, thorough: bool = False) -> None:
        """A `thorough` one tries out its choices, and makes only keyframes."""
        self._deadline = _GOOD_QUALITY if thorough else _REAL_TIME
        self._library = library = load_library()
        self._size = size
        self._context = (c_int64 * 32)()
        self._time = self._speed = 0
        self._flat = False
        codec = c_void_p(library.vpx_codec_vp9_cx())
        self._config = config = _Config()
        library.vpx_codec_enc_config_default(codec, byref(config), 0)
        if (config.g_w, config.rc_max_quantizer, config.kf_max_dist) != (320, 63, 128):
            raise UserError(
                "this version of libvpx is not supported: install the `av` version in the lock file"
            )
        config.g_w, config.g_h = size
        config.g_threads = 1
        config.g_timebase_num, config.g_timebase_den = 1, PICTURES_PER_S
        config.g_error_resilient = 1  # no frame's entropy coding may depend on a frame of another layer
        config.g_lag_in_frames = config.rc_dropframe_thresh = config.kf_mode = 0
        config.rc_end_usage = _CONSTANT_RATE
        for abi_version in range(20, 100):
            status = library.vpx_codec_enc_init_ver(
                self._context, codec, byref(config), c_long(0), abi_version
            )
            if status != _ABI_MISMATCH:
                break
        self._check(status)
        self._control(_Control.TILE_COLUMNS, 0)
        self._control(_Control.COLOR_SPACE, _BT_709)
        if thorough:
            self._control(_Control.CHROMA_OFFSET, _FINEST_CHROMA)
            return
        # After a keyframe all references share one buffer. The next frame gives the first its own.
        black = np.zeros((size.height * 3 // 2, size.width), np.uint8)
        self.set_effort(COARSEST, FASTEST)
        self.encode_keyframe(black)
        self.encode(black, None)

    def set_effort(self, quantizer: int, speed: int) -> None:
        if (quantizer, quantizer) != (self._config.rc_min_quantizer, self._config.rc_max_quantizer):
            self._config.rc_min_quantizer = self._config.rc_max_quantizer = quantizer
            self._check(self._library.vpx_codec_enc_config_set(self._context, byref(self._config)))
        if speed != self._speed:
            self._speed = speed
            self._control(_Control.CPU_USED, speed)

    def encode_keyframe(self, picture: Picture) -> bytes:
        return self._encode(picture, _FORCE_KEYFRAME)

    def encode(
        self, picture: Picture, reference: Picture | None, deblock: bool = True, *, flat: bool = False
    ) -> bytes:
        """Predicts from `reference`, which by default is the last frame. `flat`: as for a screen."""
        if flat != self._flat:
            self._flat = flat
            self._control(_Control.CONTENT, int(flat))
        if reference is not None:
            self._control(_Control.SET_REFERENCE, byref(_Reference(_LAST, self._wrap(reference))))
        self._control(_Control.LOOP_FILTER_OFF, 0 if deblock else _IN_NO_FRAME)
        return self._encode(picture, _ONLY_LAST)

    def decoded(self) -> Picture:
        """The last frame, exactly as a decoder will have it."""
        picture = np.empty((self._size.height * 3 // 2, self._size.width), np.uint8)
        for at, plane in enumerate(planes(picture, self._size)):
            plane[:] = self._decoded_plane(at, *plane.shape)
        return picture

    def has_missed_a_block(self, picture: Picture) -> bool:
        """In real time, libvpx now and then leaves out a flat block that has changed from dark to light, or
        back, at any quantizer. It does not when it takes the picture for a screen's."""
        (width, height), step = self._size, _SAMPLE_STEP
        error = self._decoded_plane(0, height, width)[::step, ::step] - picture[:height:step, ::step].astype(
            np.int16
        )
        wrong = np.abs(error) > _WRONG_LEVELS
        for axis, length in enumerate(error.shape):
            wrong = np.logical_and.reduceat(wrong, range(0, length, _BLOCK // step), axis)
        return bool(wrong.any())

    def _decoded_plane(self, at: int, rows: int, columns: int) -> Picture:
        image = self._library.vpx_codec_get_preview_frame(self._context).contents
        memory = (c_char * (rows * image.stride[at])).from_address(image.planes[at])
        return np.frombuffer(memory, np.uint8).reshape(rows, -1)[:, :columns]

    def close(self) -> None:
        self._library.vpx_codec_destroy(self._context)

    def _encode(self, picture: Picture, flags: int) -> bytes:
        library, image, time = self._library, byref(self._wrap(picture)), c_int64(self._time)
        self._check(
            library.vpx_codec_encode(
                self._context, image, time, c_ulong(1), c_long(flags), c_ulong(self._deadline)
            )
        )
        self._time += 1
        position, frame = c_void_p(), b""
        while packet := library.vpx_codec_get_cx_data(self._context, byref(position)):
            if packet.contents.kind == _FRAME_PACKET:
                frame += ctypes.string_at(packet.contents.buf, packet.contents.sz)
        return frame

    def _wrap(self, picture: Picture) -> _Image:
        image, (width, height) = _Image(), self._size
        if picture.size != width * height * 3 // 2 or not picture.flags.c_contiguous:
            raise ValueError(f"expected one contiguous {width}x{height} I420 picture")
        self._library.vpx_img_wrap(byref(image), _I420, width, height, 1, c_void_p(picture.ctypes.data))
        return image

    def _control(self, control: _Control, value: object) -> None:
        self._check(self._library.vpx_codec_control_(self._context, control, value))

    def _check(self, status: int) -> None:
        if status:
            detail = self._library.vpx_codec_error_detail(self._context)
            raise RuntimeError(
                f"libvpx error {status}: {detail or self._library.vpx_codec_error(self._context)}"
            )
