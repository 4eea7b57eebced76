"""With `--own-cores N`, each worker and all that it starts keep to cores that no other worker has."""

import os

import psutil
import pytest

from lanterncast.nodes.hosting.machine import usable_cores

_holders: dict[int, object] = {}
"""The worker that has each share."""


def pytest_addoption(parser):
    parser.addoption("--own-cores", type=int, metavar="N", help="with -n auto, a worker for every N cores")


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers(config):
    """xdist would count the cores of the machine, and not those that a container or taskset allows."""
    return max(usable_cores() // (config.option.own_cores or 1), 1)


def pytest_configure_node(node):
    if node.config.option.own_cores:
        cores, count = sorted(os.sched_getaffinity(0)), node.workerinput["workercount"]
        share = min(set(range(count)) - _holders.keys())
        _holders[share] = node
        node.workerinput["cores"] = cores[share * len(cores) // count : (share + 1) * len(cores) // count]


def pytest_testnodedown(node):
    """A crashed worker's cores go to the one that replaces it."""
    for share in [share for share, holder in _holders.items() if holder is node]:
        del _holders[share]


def pytest_configure(config):
    if cores := getattr(config, "workerinput", {}).get("cores"):
        for thread in psutil.Process().threads():
            os.sched_setaffinity(thread.id, cores)
