"""Marks as `real_time` each test that can reach a process, a socket, a thread or the wall clock.

The others run on cores that are all busy, where whatever waits would fail now and then. So a test that only
might wait is marked too, and one that the search has missed fails as soon as it uses the network.
"""

import sys
import threading

import pytest

from tests.harness.reach import Search

WAITING = """
    subprocess multiprocessing concurrent.futures.process psutil posix.fork posix.system posix.kill
    threading.Thread threading.Timer threading.Event threading.Condition threading.Barrier queue _queue
    socket.socket socket.socketpair socket.create_connection socket.create_server select selectors
    asyncio aiohttp.client aiohttp.test_utils http.client http.server urllib.request selenium playwright
    time.sleep time.monotonic time.monotonic_ns time.perf_counter time.perf_counter_ns time.process_time
    time.thread_time time.clock_gettime time.clock_gettime_ns _signal.alarm _signal.setitimer
""".split()  # noqa: SIM905
TIMELESS = """
    lanterncast.emulator.simulation lanterncast.planner lanterncast.tools.advice lanterncast.tools.audit
    lanterncast.record lanterncast.tools.maps lanterncast.system lanterncast.api
    lanterncast.emulator.comparison lanterncast.cli.main tests.outside.trial.simulate tests.air.virtual_city
    tests.air.virtual_machines benchmarks.loss_sweep lanterncast.tools.follower
""".split()  # noqa: SIM905
"""These use workers, read the clock or stand in for it, but a busy machine only makes them slower."""

_search = Search(WAITING, TIMELESS)
_called: list[object] = []


def code_of(item: pytest.Function) -> list[object]:
    fixtures = [each.func for named in item._fixtureinfo.name2fixturedefs.values() for each in named]
    drawn = hasattr(item.function, "hypothesis") and item.function.hypothesis.inner_test
    return [item.function, item.cls, drawn, hasattr(item, "callspec") and item.callspec.params, *fixtures]


def pytest_configure():
    sys.addaudithook(_note_call)


def _note_call(event, arguments):
    if event in ("socket.connect", "socket.sendto") and threading.current_thread() is threading.main_thread():
        _called.extend(address for address in arguments[1:] if isinstance(address, tuple))


def pytest_itemcollected(item):
    if chain := _search.chain(*code_of(item)):
        item.add_marker(pytest.mark.real_time(because=" > ".join(chain)))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    result = yield
    if _called and not item.get_closest_marker("real_time"):
        pytest.fail(f"it called {_called[0]}, so it needs @pytest.mark.real_time", pytrace=False)
    return result


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup():
    _called.clear()
