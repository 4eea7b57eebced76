import pytest

from lanterncast.model.errors import UserError
from lanterncast.trial.enclosure import check_machine


@pytest.fixture(scope="session")
def namespaces():
    try:
        check_machine()
    except UserError as error:
        pytest.skip(str(error))
