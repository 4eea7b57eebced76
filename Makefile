PYTHON ?= python3
BIN := .venv/bin
PYTEST := $(BIN)/pytest -q --dist worksteal --durations 5

.PHONY: demo test lint lock

demo: .venv/installed
	$(BIN)/lanterncast demo

# Tests that only need CPU come first, and fill the caches. Those that need real time then get four cores each.
# `-n auto` counts the cores of the machine, and not those that a container or taskset allows.
test: .venv/tools
	$(PYTEST) -m 'not real_time' -n $$(nproc) --maxprocesses 24; failed=$$?; \
	$(PYTEST) -m real_time -n $$((($$(nproc) + 3) / 4)) --maxprocesses 8 && exit $$failed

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
