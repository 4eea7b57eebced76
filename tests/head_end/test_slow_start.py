"""T101: what a restarted head-end has to do before its first picture."""

import json
import subprocess
import sys
import threading
from unittest.mock import Mock

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.encoding import encoder
from tests.cluster.rig import PATIENCE_S

SHARE_OF_A_CORE, ALLOWED_S = 0.1, 2
"""Promise 4 needs its third second for the lease and the way to the viewers."""
MOST_BYTES = 800e6
FIRST_PICTURE = """
import time, psutil
from lanterncast.video.encoding.studio import open_studio
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
cpu_s, size = time.process_time(), psutil.Process().memory_info().rss
(studio := open_studio(Radio(), DEFAULT_LAYERS, None, False)).shoot(0)
print([time.process_time() - cpu_s, psutil.Process().memory_info().rss - size])
studio.close()
"""


def test_t101_no_layers_encoder_waits_for_another_to_open(monkeypatch):
    together = threading.Barrier(len(DEFAULT_LAYERS), timeout=PATIENCE_S)
    monkeypatch.setattr(encoder, "LayerEncoder", lambda *_: Mock(place=together.wait()))
    monkeypatch.setattr(encoder, "Drafter", Mock())
    encoder.Encoder(Radio(), DEFAULT_LAYERS).close()
    assert not together.broken


@pytest.mark.xfail(raises=TimeoutError, strict=False, reason="bug T101 is open")
def test_t101_a_head_end_on_busy_cores_makes_its_first_picture_in_time():
    cpu_s, touched = json.loads(
        subprocess.check_output([sys.executable, "-c", FIRST_PICTURE], timeout=PATIENCE_S)
    )
    assert touched < MOST_BYTES
    if cpu_s / SHARE_OF_A_CORE > ALLOWED_S:
        raise TimeoutError(f"it needs {cpu_s:.2f} s of a core")
