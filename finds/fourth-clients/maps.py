"""The rig for `import`, from `finds/third-orders-and-air`. Written by a tester that is a model."""

import sys
from importlib import import_module
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "third-orders-and-air"))
CONTROL, judge = "--control" in sys.argv, import_module("tables").judge
