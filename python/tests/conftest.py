"""These tests need the cluster that "go test -tags interop ./python" starts."""

import os
import subprocess
from collections.abc import Callable, Iterator

import pytest

import tamp


@pytest.fixture
def client() -> Iterator[tamp.Client]:
    # Not the default addresses, where a developer's own cluster could be.
    with tamp.Client(os.environ["TAMP_CLUSTER"]) as client:
        yield client


@pytest.fixture
def relayed(monkeypatch: pytest.MonkeyPatch) -> None:
    """Has small files read as large ones are. python_test.go runs some files both ways."""
    if not os.environ.get("KEEP_SMALL_FILES"):
        monkeypatch.setattr("tamp._dataset._KEPT_BYTES", 0)


@pytest.fixture
def table(request: pytest.FixtureRequest) -> str:
    return str(request.node.name)


@pytest.fixture
def command() -> Callable[..., str]:
    """Runs the tamp command, and returns its output or its error."""

    def run(*args: str) -> str:
        done = subprocess.run([os.environ["RUN_AS_TAMP"], *args], capture_output=True, text=True, check=False)
        return f"failed: {done.stderr}" if done.returncode else done.stdout

    return run
