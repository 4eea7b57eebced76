PYTHON ?= python3
BIN := .venv/bin
PYTEST := $(BIN)/pytest -q --dist worksteal --durations 5 -n auto
ON_ALL_CORES := $(PYTEST) --maxprocesses 32
ON_OWN_CORES := $(PYTEST) --maxprocesses 16 --own-cores 4
ONE_CLUSTER := tests/cluster/test_scenarios.py::test_the_head_end_and_controllers_come_back_from_every_fault

.PHONY: demo test quick warm lint lock

demo: .venv/installed
	$(BIN)/lanterncast demo

# The tests that only need CPU have every core. Those that need real time come afterwards, on cores of their own.
test: warm
	$(ON_ALL_CORES) -m 'not real_time'; failed=$$?; \
	$(ON_OWN_CORES) -m real_time && exit $$failed

quick: warm
	$(ON_ALL_CORES) -m 'not real_time and not long'
	$(BIN)/pytest -q $(ONE_CLUSTER)

warm: .venv/tools
	$(BIN)/python -m tests.harness.warm_up

lint: .venv/tools
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

lock: .venv/installed
	$(BIN)/pip install --quiet uv
	$(BIN)/uv pip compile pyproject.toml --extra dev --universal --python-version 3.11 --no-header --quiet -o requirements.lock

.venv/installed: requirements.lock pyproject.toml
	@$(PYTHON) -c 'import sys; sys.exit(None if sys.version_info >= (3, 11) else "lanterncast needs Python 3.11 or later")'
	@echo "Installing lanterncast and its libraries into .venv"
	@$(PYTHON) -m venv .venv
	@$(BIN)/pip install --quiet --constraint requirements.lock --editable .
	@touch $@

.venv/tools: .venv/installed
	@echo "Installing the test and lint tools into .venv"
	@$(BIN)/pip install --quiet --requirement requirements.lock
	@touch $@
