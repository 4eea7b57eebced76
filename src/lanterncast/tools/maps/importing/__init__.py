"""From operators' maps to a mesh. Each reader adds to a `Survey`, and `build` makes a mesh of it."""

from lanterncast.tools.maps.importing.build import ImportOptions, import_mesh
from lanterncast.tools.maps.importing.survey import Note

__all__ = ["ImportOptions", "Note", "import_mesh"]
