"""Layered VP9 from the libvpx inside the PyAV wheel, whose layer controls FFmpeg does not expose.

The wheel has no headers, so the structures of vpx_encoder.h and vp8cx.h are declared here, and their
layout is checked against the library's defaults before use.
"""

import ctypes
from collections.abc import Sequence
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
from numpy.typing import NDArray

from lanterncast.model.errors import UserError
from lanterncast.video.picture import PICTURES_PER_S
from lanterncast.video.sizes import Size

FINEST, COARSEST = 1, 63
"""Quantizers. 0 would switch a picture to the lossless transform."""
SPEED = 9
BUFFER_MS = (200, 200, 400)
"""The rate control's buffer: at the start, at its best, and in all."""
KEYFRAME_PERCENT, HURRIED_KEYFRAME_PERCENT = 300, 220
"""What a keyframe aims for, as a share of an average picture, which is larger while some are repeated."""

_ABI_MISMATCH = 3
_CONSTANT_RATE = 1
_FORCE_KEYFRAME = 1
_REAL_TIME = 1
_FRAME_PACKET = 0
_I420 = 0x102
_BT_709 = 2
_INDICES_A_STEP = 4
_CYCLIC_REFRESH = 3


class _Control(IntEnum):
    CPU_USED = 13
    GET_LAST_QUANTIZER = 19
    MAX_INTRA_BITRATE_PCT = 26
    TILE_COLUMNS = 33
    AQ_MODE = 36
    SVC = 39
    SVC_PARAMETERS = 41
    COLOR_SPACE = 46
    ROW_MT = 55
    SVC_INTER_LAYER_PRED = 60
    GET_LAST_QUANTIZER_SVC_LAYERS = 73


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
        ("ss_enable_auto_alt_ref", c_int * 5),
        ("ss_target_bitrate", c_uint * 5),
        ("ts_number_layers", c_uint),
        ("ts_target_bitrate", c_uint * 5),
        ("ts_rate_decimator", c_uint * 5),
        ("ts_periodicity", c_uint),
        ("ts_layer_id", c_uint * 16),
        ("layer_target_bitrate", c_uint * 12),
        ("later_fields", c_char * 1024),
    )


class _LayerSettings(Structure):
    _fields_ = (
        ("max_quantizers", c_int * 12),
        ("min_quantizers", c_int * 12),
        ("scaling_factor_num", c_int * 12),
        ("scaling_factor_den", c_int * 12),
        ("speed_per_layer", c_int * 12),
        ("temporal_layering_mode", c_int),
        ("loopfilter_ctrl", c_int * 12),
    )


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
    library.vpx_codec_control_.argtypes = [c_void_p, c_int]  # variadic: only the fixed arguments
    return library


class Vp9Encoder:
    """Each layer predicts from its own last picture and from the layer below. No call holds the GIL."""

    def __init__(self, sizes: Sequence[Size], kbps: Sequence[int], threads: int) -> None:
        self._library = library = load_library()
        self._size = sizes[-1]
        self._context = (c_int64 * 32)()
        self._image = (c_int64 * 64)()
        self._time = self._last_ticks = 0
        codec = c_void_p(library.vpx_codec_vp9_cx())
        self._config = config = _Config()
        library.vpx_codec_enc_config_default(codec, byref(config), 0)
        defaults = (config.g_w, config.rc_max_quantizer, config.kf_max_dist, config.ts_number_layers)
        if defaults != (320, 63, 128, 1):
            raise UserError(
                "this version of libvpx is not supported: install the `av` version in the lock file"
            )
        config.g_w, config.g_h = self._size
        config.g_threads = threads
        config.g_timebase_num, config.g_timebase_den = 1, PICTURES_PER_S
        config.g_error_resilient = 1  # no layer's entropy coding may depend on a layer above
        config.g_lag_in_frames = config.rc_dropframe_thresh = config.kf_mode = 0
        config.rc_end_usage = _CONSTANT_RATE
        config.rc_min_quantizer, config.rc_target_bitrate = FINEST, sum(kbps)
        config.rc_undershoot_pct = config.rc_overshoot_pct = 100
        config.rc_buf_initial_sz, config.rc_buf_optimal_sz, config.rc_buf_sz = BUFFER_MS
        config.ss_number_layers = len(sizes)
        config.ts_rate_decimator[0] = config.ts_periodicity = 1
        self._settings = settings = _LayerSettings()
        for index, size in enumerate(sizes):
            config.layer_target_bitrate[index] = config.ss_target_bitrate[index] = kbps[index]
            settings.min_quantizers[index], settings.max_quantizers[index] = FINEST, COARSEST
            settings.scaling_factor_num[index] = 1
            settings.scaling_factor_den[index] = self._size.width // size.width
            settings.speed_per_layer[index] = SPEED
        for abi_version in range(20, 100):
            status = library.vpx_codec_enc_init_ver(
                self._context, codec, byref(config), c_long(0), abi_version
            )
            if status != _ABI_MISMATCH:
                break
        self._check(status)
        if len(sizes) > 1:  # with one layer, the layered rate control spends a third of the rate
            self._control(_Control.SVC, 1)
            self._control(_Control.SVC_PARAMETERS, byref(settings))
            self._control(_Control.SVC_INTER_LAYER_PRED, 0)
        self._control(_Control.CPU_USED, SPEED)
        self._control(_Control.AQ_MODE, _CYCLIC_REFRESH)
        self._control(_Control.TILE_COLUMNS, 2)
        self._control(_Control.ROW_MT, 1)
        self._control(_Control.COLOR_SPACE, _BT_709)

    def encode(self, picture: NDArray[np.uint8], keyframe: bool, ticks: int) -> bytes:
        """One I420 picture of the top layer's size, into a superframe that may spend so many ticks' bytes."""
        library, (width, height) = self._library, self._size
        if picture.size != width * height * 3 // 2 or not picture.flags.c_contiguous:
            raise ValueError(f"expected one contiguous {width}x{height} I420 picture")
        library.vpx_img_wrap(self._image, _I420, width, height, 1, c_void_p(picture.ctypes.data))
        if keyframe:
            hurried, ticks = max(ticks, self._last_ticks) > 1, 1
            self._control(
                _Control.MAX_INTRA_BITRATE_PCT, HURRIED_KEYFRAME_PERCENT if hurried else KEYFRAME_PERCENT
            )
        self._last_ticks = ticks
        flags = c_long(_FORCE_KEYFRAME * keyframe)
        self._check(
            library.vpx_codec_encode(
                self._context, self._image, c_int64(self._time), c_ulong(ticks), flags, c_ulong(_REAL_TIME)
            )
        )
        self._time += ticks
        position, superframe = c_void_p(), b""
        while packet := library.vpx_codec_get_cx_data(self._context, byref(position)):
            if packet.contents.kind == _FRAME_PACKET:
                superframe += ctypes.string_at(packet.contents.buf, packet.contents.sz)
        return superframe

    def set_rates(self, kbps: Sequence[int]) -> None:
        self._config.rc_target_bitrate = sum(kbps)
        self._config.layer_target_bitrate[: len(kbps)] = self._config.ss_target_bitrate[: len(kbps)] = kbps
        self._reconfigure()

    def set_floors(self, quantizers: Sequence[int]) -> None:
        """The finest quantizer that each layer may use from now on."""
        if len(quantizers) == 1:
            self._config.rc_min_quantizer = quantizers[0]
            self._reconfigure()
        else:
            self._settings.min_quantizers[: len(quantizers)] = quantizers
            self._control(_Control.SVC_PARAMETERS, byref(self._settings))

    def quantizers(self) -> NDArray[np.float64]:
        """What each layer of the last picture used."""
        indices, count = (c_int * 12)(), self._config.ss_number_layers
        self._control(
            _Control.GET_LAST_QUANTIZER_SVC_LAYERS if count > 1 else _Control.GET_LAST_QUANTIZER, indices
        )
        return np.array([index / _INDICES_A_STEP for index in indices[:count]])

    def close(self) -> None:
        self._library.vpx_codec_destroy(self._context)

    def _reconfigure(self) -> None:
        self._check(self._library.vpx_codec_enc_config_set(self._context, byref(self._config)))

    def _control(self, control: _Control, value: object) -> None:
        self._check(self._library.vpx_codec_control_(self._context, control, value))

    def _check(self, status: int) -> None:
        if status:
            detail = self._library.vpx_codec_error_detail(self._context)
            raise RuntimeError(
                f"libvpx error {status}: {detail or self._library.vpx_codec_error(self._context)}"
            )
