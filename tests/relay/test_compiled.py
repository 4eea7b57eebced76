"""The relay as mypyc compiles it, beside the plain one."""

import gc
from contextlib import suppress
from types import FunctionType, ModuleType

import pytest

from lanterncast.emulator.simulation.recorded import relays_to_compile_for
from lanterncast.nodes.relay.compiled import MANY_RELAYS, _load, compiling, relay_class, translation
from lanterncast.nodes.relay.relay import Relay
from lanterncast.protocol.messages import wards
from lanterncast.system.translation import Translation, has_compiler
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import running

needs_compiler = pytest.mark.skipif(not has_compiler(), reason="needs a C compiler and Python's headers")


@pytest.fixture(autouse=True)
def nothing_remembered():
    _load.cache_clear()
    yield
    _load.cache_clear()


@needs_compiler
@pytest.mark.long
@pytest.mark.parametrize("long_naps", [False, True])
def test_the_compiled_relay_does_exactly_what_the_plain_one_does(tmp_path, monkeypatch, caplog, long_naps):
    with compiling(MANY_RELAYS):
        mesh, calls = generate_city(40, 2, gateways=2), []
    compiled = relay_class(MANY_RELAYS)
    assert compiled is not Relay, caplog.text

    def with_a_twin(name, plain):
        def both(relay, *given):
            if not hasattr(relay, "twin"):
                relay.twin, relay.seen = compiled(relay.config), ([], [])
                relay.pictures.on_picture, relay.twin.pictures.on_picture = (
                    each.append for each in relay.seen
                )
            answer = plain(relay, *given)
            assert answer == getattr(relay.twin, name)(*given)
            ours, theirs = ([(p.number, p.lag_ms, p.layers()) for p in each] for each in relay.seen)
            assert (ours, relay.pictures.served) == (theirs, relay.twin.pictures.served)
            for each in (*relay.seen, relay.twin.pictures.served):
                each.clear()
            calls.append(name)
            return answer

        return both

    names = {"step", "feed", "note_claim", "take_report", "set_viewers"}
    for name in names:
        monkeypatch.setattr(Relay, name, with_a_twin(name, getattr(Relay, name)))
    monkeypatch.setattr(wards, "WARD_RELAYS", 15)
    with running(mesh, tmp_path, head_ends=2, long_naps=long_naps) as city:
        city.do("viewers", ap=mesh.access_points[0].id, counts=[0, 0, 0, 0, 3])
        city.do("loss", rate=0.15, burst_ms=40)
        city.do("kill", relays=["busiest"] * 3)
        city.wait(3)
        city.do("loss", rate=0)
        city.do("kill", relays=["all"])
        city.do("restart", relays=["all"])
        city.wait(3)
    assert set(calls) == names


def test_a_relay_is_in_no_cycle_since_a_compiled_one_would_then_never_be_freed(tmp_path):
    with running(generate_city(6), tmp_path) as city:
        relays = [city.relay(index) for index in range(6)]
    compiled = translation()._names
    for relay in relays:
        parts = [part for part in _parts_of(relay) if type(part).__module__ in compiled]
        assert len(parts) > 20
        assert not [
            part for part in parts if any(each is part for each in _parts_of(*gc.get_referents(part)))
        ]


def _parts_of(*objects):
    found, waiting = {}, list(objects)
    while waiting:
        if id(part := waiting.pop()) not in found and not isinstance(part, type | ModuleType):
            found[id(part)] = part
            waiting += [part.__closure__] if isinstance(part, FunctionType) else gc.get_referents(part)
    return found.values()


def test_many_runs_of_a_small_city_are_worth_compiling_for_but_not_one_or_very_short_ones():
    assert relays_to_compile_for([(100, 60)] * 8) >= MANY_RELAYS
    assert relays_to_compile_for([(100, 60)]) == relays_to_compile_for([(10, 20)] * 500) == 0


@pytest.mark.parametrize("compiler", ["no-such-compiler", "false"])
def test_without_a_compiler_that_works_nothing_is_loaded(tmp_path, monkeypatch, compiler):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("CC", compiler)
    with (small := Translation(["lanterncast.protocol.messages.notes", "lanterncast.model.errors"])).making():
        assert relay_class(MANY_RELAYS) is Relay
    assert small.load() is None


@needs_compiler
def test_a_translation_is_not_loaded_once_it_is_damaged_or_its_source_has_changed(tmp_path, monkeypatch):
    from lanterncast.system.source_digest import _read_module

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.syspath_prepend(tmp_path)
    (package := tmp_path / "translatable").mkdir()
    texts = {
        "__init__": "",
        "c": "N = 1",
        "b": "",
        "a": "from translatable.c import N\ndef f() -> int: return N",
    }
    for name, text in texts.items():
        (package / f"{name}.py").write_text(text)
    names = ["translatable.a", "translatable.b"]
    with suppress(KeyboardInterrupt), (translation := Translation(names)).making():
        raise KeyboardInterrupt
    with translation.making():
        assert translation.load() is None
    function = translation.load()["translatable.a"].f
    assert function() == 1 and not hasattr(function, "__code__")
    (package / "c.py").write_text("N = 2")
    _read_module.cache_clear()
    assert Translation(names).load() is None
    (damaged := next((tmp_path / "cache").rglob("b.*.so"))).unlink()
    damaged.write_bytes(bytes(100))
    assert translation.load() is None
