"""The simulated physics: radios, their clocks, interference and loss."""

from lanterncast.testbed.air.air import Air

__all__ = ["Air"]
