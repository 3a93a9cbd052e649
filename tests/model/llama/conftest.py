"""Keeps the tests' packed weights and manifests out of the user's cache, and shares only the compiled kernels."""

import os
from pathlib import Path

import pytest


@pytest.fixture(autouse=True)
def cache_directory(monkeypatch, tmp_path_factory):
    user_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    for name, path in {"NUMBA_CACHE_DIR": user_directory, "HF_HOME": user_directory / "huggingface"}.items():
        monkeypatch.setenv(name, os.environ.get(name) or str(path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(directory := tmp_path_factory.mktemp("cache")))
    return directory / "stagewire"
