from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest

import tamp
from tamp import _nodes


def test_a_retried_create_undoes_no_drop(
    client: tamp.Client, table: str, command: Callable[..., str], monkeypatch: pytest.MonkeyPatch
) -> None:
    ask = _nodes.Nodes._ask
    schema = pa.schema([("k", pa.int64())])

    def lossy(nodes: _nodes.Nodes, address: str, method: str, path: str, *rest: Any) -> list[_nodes.Message]:
        answer = ask(nodes, address, method, path, *rest)
        if not path.startswith(_nodes._CREATE):
            return answer
        monkeypatch.undo()
        assert "failed" not in command("table", "drop", table, "--yes")
        raise _nodes._TryAgainError("the answer is lost")

    monkeypatch.setattr(_nodes.Nodes, "_ask", lossy)
    with pytest.raises(tamp.NoVerdictError):
        client.create_table(table, schema, sort_by=["k"])
    with pytest.raises(tamp.RefusedError, match="no table"):
        client.snapshot(table)
    client.create_table(table, schema, sort_by=["k"])
    client.snapshot(table).close()
