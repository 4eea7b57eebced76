from tests.cluster.conftest import ladder, start  # noqa: F401
