"""Starts the longest tests first, so that no worker is left running one while the others stand idle.

durations.txt has the seconds of the slow tests. It decides only the order, so it may be out of date.
`--note-durations` renews it from the tests that are run.
"""

import os
from pathlib import Path

import pytest

FILE = Path(__file__).with_name("durations.txt")
SLOW_S, LONG_S = 8, 60

_seconds = {name: float(s) for s, name in (line.split(" ", 1) for line in FILE.read_text().splitlines())}


def pytest_addoption(parser):
    parser.addoption("--note-durations", action="store_true", help=f"renew {FILE.name}")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    def seconds(item):
        return _seconds.get(item.nodeid, LONG_S if item.get_closest_marker("long") else 0)

    items[:] = dealt(items, seconds, int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)))


def dealt(tests, seconds, workers):
    """xdist gives each worker an equal run of this list, and idle workers steal from the ends of the runs.

    Each run begins with slow tests that add up to about the same time. The rest keep their order, so that
    neighbours share their fixtures.
    """
    hands = [[] for _ in range(workers)]
    for test in sorted(filter(seconds, tests), key=seconds, reverse=True):
        min(hands, key=lambda hand: sum(map(seconds, hand))).append(test)
    rest, order = [test for test in tests if not seconds(test)], []
    for worker, hand in enumerate(hands):
        count = max((len(tests) - len(order)) // (workers - worker) - len(hand), 0)
        order += hand + rest[:count]
        del rest[:count]
    return order + rest


def pytest_terminal_summary(terminalreporter, config):
    if config.option.note_durations:
        reports = (each for kind in ("passed", "xfailed") for each in terminalreporter.stats.get(kind, ()))
        known = _seconds | {report.nodeid: report.duration for report in reports}
        FILE.write_text("".join(f"{s:.0f} {name}\n" for name, s in sorted(known.items()) if s >= SLOW_S))
