"""How long silent nodes hold a commit up, on a clock that only the test moves."""

import json

import pytest

from tamp._batches import batch
from tamp._errors import NoVerdictError
from tamp._nodes import Message, Nodes, _TryAgainError


@pytest.mark.parametrize("members", [3, 5])
def test_a_commit_passes_a_silent_minority_within_three_seconds(members: int, monkeypatch: pytest.MonkeyPatch) -> None:
    addresses = [f"127.0.0.1:{port}" for port in range(1, members + 1)]
    now = 0.0

    def sleep(seconds: float) -> None:
        nonlocal now
        now += seconds

    def ask(address: str, _method: str, _path: str, _payload: bytes, patience: float, _cluster: int) -> list[Message]:
        if address in addresses[: members // 2]:
            sleep(patience)
            raise _TryAgainError("timed out")
        return [{}]

    monkeypatch.setattr("tamp._nodes.time", type("Clock", (), {"monotonic": lambda: now, "sleep": sleep}))
    nodes = Nodes(addresses, None, None, 60)
    nodes._cluster, nodes._preferred = 1, 0
    monkeypatch.setattr(nodes, "_ask", ask)
    nodes.call("POST", "/v1/commit", {})
    assert 0 < now < 3
    first = now
    nodes.call("POST", "/v1/commit", {})
    assert now == first, "the next call went back to a silent node"


def test_a_batch_gathers_its_answers_from_each_side_of_a_split(monkeypatch: pytest.MonkeyPatch) -> None:
    addresses = [f"127.0.0.1:{port}" for port in range(1, 7)]
    carried_out: list[int] = []

    def ask(address: str, _method: str, _path: str, payload: bytes, _patience: float, _cluster: int) -> list[Message]:
        batch = json.loads(payload)
        numbers = [call["renew"]["progress"] for call in batch["calls"]]
        near = [number for number in numbers if number % 3 == addresses.index(address) // 2]
        if not near or (near != numbers and not batch.get("partial")):
            raise _TryAgainError("this node cannot reach a leader")
        carried_out.extend(near)
        return [{"answers": [{"id": "0", "verdict": {"version": n} if n in near else None} for n in numbers]}]

    nodes = Nodes(addresses, None, None, 10)
    nodes._cluster, nodes._learn_at = 1, float("inf")
    monkeypatch.setattr(nodes, "_ask", ask)
    answers = batch(nodes, "renew", [{"progress": number} for number in range(7)])
    versions = [answer["verdict"]["version"] for answer in answers if isinstance(answer, dict)]
    assert versions == sorted(carried_out) == list(range(7))


def test_a_try_that_the_deadline_cuts_short_does_not_hide_the_reason(monkeypatch: pytest.MonkeyPatch) -> None:
    now = 0.0

    def sleep(seconds: float) -> None:
        nonlocal now
        now += seconds

    def ask(_address: str, _method: str, _path: str, _payload: bytes, patience: float, _cluster: int) -> list[Message]:
        sleep(min(patience, 0.75))
        if patience < 0.75:
            raise _TryAgainError("timed out") from TimeoutError()
        raise _TryAgainError("the store lease has ended", throttled=0)

    monkeypatch.setattr("tamp._nodes.time", type("Clock", (), {"monotonic": lambda: now, "sleep": sleep}))
    nodes = Nodes(["127.0.0.1:1"], None, None, 2)
    nodes._cluster = 1
    monkeypatch.setattr(nodes, "_ask", ask)
    with pytest.raises(NoVerdictError, match="the store lease has ended"):
        nodes.call("POST", "/v1/commit", {})
