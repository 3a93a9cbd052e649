PYTHON ?= python3
VENV ?= .venv

.PHONY: install demo test test-quick lint

install: $(VENV)/.installed

demo: $(VENV)/.installed
	$(VENV)/bin/stagewire demo

# nproc respects the CPU affinity, which "--numprocesses auto" ignores.
test: $(VENV)/.installed-test
	$(VENV)/bin/pytest --numprocesses $$(nproc) --maxprocesses 8

test-quick: $(VENV)/.installed-test
	$(VENV)/bin/pytest --numprocesses $$(nproc) --maxprocesses 8 -m quick

lint: $(VENV)/.installed-lint
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy --strict src
	$(VENV)/bin/lint-imports

$(VENV)/.installed: pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/pip install --quiet --editable .
	touch $@

$(VENV)/.installed-%: $(VENV)/.installed
	$(VENV)/bin/pip install --quiet --editable '.[$*]'
	touch $@
