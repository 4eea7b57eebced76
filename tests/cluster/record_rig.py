"""What the tests of a record's folder share."""

from pathlib import Path

from lanterncast.emulator.cluster.folders import make_way_for_record
from lanterncast.model.mesh_file import load_mesh
from lanterncast.record.record import RecordWriter

RELEASED = Path(__file__).parent.parent / "released"


def begin_record(out, ladder):
    RecordWriter(make_way_for_record(out), load_mesh(ladder), mode="run").close()


def with_patch(lines):
    return "-c", f"{lines}\nfrom lanterncast.cli.main import main\nraise SystemExit(main())"
