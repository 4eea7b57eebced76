"""The rig and the steps of finds/fourth-orders. The tester is a model."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "fourth-orders"))

import roofs

__all__ = ["roofs"]
