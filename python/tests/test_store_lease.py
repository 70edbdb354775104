"""A cluster that has lost its store tells a client why it waits, and serves it again once the store is back."""

import contextlib
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pytest

import tamp

ROWS = pa.table({"k": [1, 2]})


def test_a_client_says_that_it_waits_for_the_store_lease(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, command: Callable[..., str]
) -> None:
    for name in ("TAMP_CLUSTER", "TAMP_CREDENTIAL", "TAMP_CA"):
        monkeypatch.delenv(name)
    with contextlib.ExitStack() as stack:

        def start(kind: str) -> tuple[subprocess.Popen[bytes], str]:
            log = tmp_path / f"{kind}.log"
            args = [os.environ["RUN_AS_TAMP"], kind, "--data", str(tmp_path / kind), "--listen", "127.0.0.1:0"]
            with log.open("w") as output:
                process = stack.enter_context(subprocess.Popen(args, stdout=output, stderr=output))
            stack.callback(process.kill)
            while not (address := re.search(r"127\.0\.0\.1:[1-9]\d*(?=\D)", log.read_text())):
                assert process.poll() is None, log.read_text()
                time.sleep(0.05)
            return process, address[0]

        (store, endpoint), (_, node) = start("store"), start("server")
        assert "failed" not in command("init", node, "--store-endpoint", f"http://{endpoint}", "--store-lease", "2s")
        client, hasty = stack.enter_context(tamp.Client(node)), stack.enter_context(tamp.Client(node, timeout=3))
        client.create_table("t", ROWS.schema, sort_by=["k"])
        client.append("t", ROWS, producer="p", sequence=1)

        store.send_signal(signal.SIGSTOP)
        os.waitpid(store.pid, os.WUNTRACED)  # On a busy machine, its threads may go on answering for a while.
        time.sleep(2)
        with pytest.raises(tamp.Error, match="the store lease has ended"):
            hasty.sequence("t", "p")
        with pytest.raises(tamp.Error, match="the store lease has ended"):
            hasty.append("t", ROWS, producer="p", sequence=2)

        store.send_signal(signal.SIGCONT)
        client.append("t", ROWS, producer="p", sequence=2)
        assert client.sequence("t", "p") == 2
