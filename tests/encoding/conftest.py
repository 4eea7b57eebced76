from tests.sources.conftest import patient_inlets  # noqa: F401
