"""Mesh and plan files as people save them."""

import json
from dataclasses import replace

import pytest

from lanterncast.model import files
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Radio
from lanterncast.model.mesh_file import load_mesh, mesh_json, parse_mesh
from lanterncast.model.plan import load_plan, plan_json
from tests.audit.stage import FIRST_PLAN
from tests.audit.stage import city as stage_city


def city():
    return replace(stage_city(), radio=Radio(slot_bytes=1040, interference_m=400.0))


def test_a_byte_order_mark_windows_lines_and_quoted_numbers_change_nothing(tmp_path):
    fields = json.loads(mesh_json(city()))
    fields["relays"][1]["x"], fields["radio"]["slots"], fields["owner"] = "300", 120.0, "nobody"
    (tmp_path / "mesh.json").write_text(json.dumps(fields, indent=2), "utf-8-sig", newline="\r\n")
    assert mesh_json(load_mesh(tmp_path / "mesh.json")) == mesh_json(city())


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b" \n", "it is empty"),
        ('{"name": "é",\n "radio": NaN}'.encode(), "line 2, column 11, near .*NaN"),
        ("{}".encode("utf-16"), "save it as UTF-8"),
        (mesh_json(city()).replace(b"9300.0", b'"nan"'), "'r5' has no position"),
        (mesh_json(city()).replace(b"400.0", b'"inf"'), "interference_m"),
        (mesh_json(city()).replace(b'["r4","r5"]', b'["r4","r6"]'), "unknown relay 'r6'"),
    ],
)
def test_a_bad_mesh_is_refused_with_its_cause(tmp_path, content, message):
    (tmp_path / "mesh.json").write_bytes(content)
    with pytest.raises(UserError, match=message):
        load_mesh(tmp_path / "mesh.json")


def test_an_endless_file_is_refused(monkeypatch):
    monkeypatch.setattr(files, "MAX_FILE_BYTES", 1 << 20)
    with pytest.raises(UserError, match="limit of 1 MiB"):
        load_mesh("/dev/zero")


def test_a_large_mesh_in_degrees_is_refused_before_it_fills_the_memory():
    fields = json.loads(mesh_json(city()))
    fields["relays"] += [{"id": f"n{i}", "x": i / 1e4, "y": 40} for i in range(20_000)]
    with pytest.raises(UserError, match="are x and y in metres"):
        _ = parse_mesh(json.dumps(fields)).interference


def test_a_plan_is_read_back_and_only_for_its_own_mesh(tmp_path):
    path = tmp_path / "plan.json"
    path.write_bytes(plan_json(FIRST_PLAN, city()))
    assert load_plan(path, city()) == FIRST_PLAN
    path.write_bytes(path.read_bytes().replace(b'"r5"', b'"r9"'))
    with pytest.raises(UserError, match="'r9' is not in mesh 'stage'"):
        load_plan(path, city())
