import pytest

from lanterncast.emulator.trial.namespaces import check_machine
from lanterncast.model.errors import UserError


@pytest.fixture(scope="session")
def namespaces():
    try:
        check_machine()
    except UserError as error:
        pytest.skip(str(error))
