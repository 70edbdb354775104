"""Which cluster a client takes its addresses for."""

from typing import Any

import pytest

from tamp import _nodes

STRAY, OWN = "stray:1", ["a:1", "b:1", "c:1"]


def status(cluster: int, members: dict[str, str], **rest: object) -> _nodes.Message:
    listed = [{"address": address, "state": "MEMBER_STATE_" + state} for address, state in members.items()]
    current = [address for address, state in members.items() if state != "REMOVED"]
    genesis = {"cluster_id": str(cluster), "restored_from": ""}
    return {"genesis": genesis, "placement": {"members": listed}, "addresses": current, **rest}


def survey(monkeypatch: pytest.MonkeyPatch, addresses: list[str], answers: dict[str, _nodes.Message]) -> int:
    def ask(_self: _nodes.Nodes, address: str, *_: Any) -> list[_nodes.Message]:
        if address not in answers:
            raise _nodes._TryAgainError("it is down")
        return [answers[address]]

    monkeypatch.setattr(_nodes.Nodes, "_ask", ask)
    nodes = _nodes.Nodes(addresses, None, None, timeout=1)
    nodes._preferred = 0
    nodes._survey(1)
    return nodes._cluster


REMOVED = status(9, {STRAY: "ACTIVE"} | dict.fromkeys(OWN, "REMOVED"), ready=True)
REPLACED = status(9, dict.fromkeys([STRAY, *OWN], "ACTIVE"), ready=True, addresses=[STRAY, "x:1", "y:1", "z:1"])
DEAD = status(9, dict.fromkeys([STRAY, *OWN], "ACTIVE"))


@pytest.mark.parametrize("stranger", [REMOVED, REPLACED, DEAD])
def test_a_stranger_does_not_count_the_machines_that_it_once_had(
    monkeypatch: pytest.MonkeyPatch, stranger: _nodes.Message
) -> None:
    ours = dict.fromkeys(OWN, status(1, dict.fromkeys(OWN, "ACTIVE")))
    assert survey(monkeypatch, [STRAY, *OWN], {STRAY: stranger} | ours) == 1


@pytest.mark.parametrize("stranger", [REMOVED, REPLACED])
def test_nor_while_the_clients_cluster_is_down(monkeypatch: pytest.MonkeyPatch, stranger: _nodes.Message) -> None:
    assert survey(monkeypatch, [STRAY, *OWN], {STRAY: stranger}) == 0


def test_a_member_that_is_down_counts_at_its_new_address(monkeypatch: pytest.MonkeyPatch) -> None:
    answer = status(1, dict.fromkeys(OWN, "ACTIVE"), addresses=["a:1", "b:1", "new:1"])
    assert survey(monkeypatch, ["a:1", "new:1"], {"a:1": answer}) == 1


def test_a_client_of_a_copy_does_not_learn_the_originals_addresses(monkeypatch: pytest.MonkeyPatch) -> None:
    listed = {"version": "1", "addresses": ["original:1", "added:1"], "former_addresses": [], "processes": ["1", "2"]}
    processes = {"copy:1": "1", "original:1": "7", "added:1": "2"}
    monkeypatch.setattr(_nodes.Nodes, "_list_addresses", lambda _, address: listed | {"process": processes[address]})
    nodes = _nodes.Nodes(["copy:1"], None, None, timeout=1)
    nodes._learn("copy:1")
    assert nodes._addresses == ["copy:1", "added:1"]
