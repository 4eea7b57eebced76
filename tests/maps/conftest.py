import json

import pytest

from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.tools.maps.importing import ImportOptions, import_mesh


@pytest.fixture
def imported(tmp_path):
    """Imports texts or JSON values as files, and checks that the result is a valid mesh."""

    def run(*contents, suffix="", **options):
        paths = [tmp_path / f"town.{number}{suffix}" for number in range(len(contents))]
        for path, content in zip(paths, contents, strict=True):
            path.write_text(content if isinstance(content, str) else json.dumps(content), newline="")
        mesh, notes = import_mesh(paths, ImportOptions(**options))
        return parse_mesh(mesh_json(mesh).decode()), notes

    return run
