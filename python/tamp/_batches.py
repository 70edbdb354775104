"""Many calls of one kind in few requests, each with an outcome of its own."""

import json
from collections import deque
from collections.abc import Sequence

from ._errors import Error, RefusedError
from ._nodes import REPEATED, Message, Nodes, doubted

# Far below a node's limits, and within nginx's default. A call that is larger goes alone.
_REQUEST_BYTES = 1_000_000
# Once one request has used up the timeout, each of the rest gets this long.
_SHORT_TIMEOUT = 3.0


def ask_once(nodes: Nodes, kind: str, requests: Sequence[Message], timeout: float | None = None) -> Message:
    """While the members are split, a node answers only the calls for the shards on its side."""
    calls = [{kind: request} for request in requests]
    return nodes.call("POST", "/v1/batch", {"calls": calls, "partial": True}, timeout)


def batch(nodes: Nodes, kind: str, requests: Sequence[Message], timeout: float | None = None) -> list[Message | Error]:
    """Returns each call's answer, which has a verdict, or else its error."""
    outcomes: dict[int, Message | Error] = {}
    in_doubt: set[int] = set()
    waiting = deque(range(len(requests)))
    sizes = [len(json.dumps({kind: request})) + len(", ") for request in requests]
    while waiting:
        asked = _take(waiting, sizes)
        try:
            reply = ask_once(nodes, kind, [requests[i] for i in asked], timeout)
        except Error as error:
            outcomes |= dict.fromkeys(asked, error)
            if not isinstance(error, RefusedError):
                timeout = min(timeout or nodes.timeout, _SHORT_TIMEOUT)
            continue
        if reply.get(REPEATED):
            in_doubt.update(asked)
        for i, answer in zip(asked, reply["answers"], strict=True):
            if answer.get("verdict"):
                outcomes[i] = answer
            elif answer.get("refusal"):
                outcomes[i] = refused(answer["refusal"])
            else:
                waiting.append(i)
    return [doubted(o) if isinstance(o, Error) and i in in_doubt else o for i, o in sorted(outcomes.items())]


def _take(waiting: deque[int], sizes: Sequence[int]) -> list[int]:
    taken, room = [waiting[0]], _REQUEST_BYTES - sizes[waiting.popleft()]
    while waiting and (room := room - sizes[waiting[0]]) >= 0:
        taken.append(waiting.popleft())
    return taken


def refused(refusal: Message) -> RefusedError:
    return RefusedError(refusal["code"].removeprefix("REFUSAL_CODE_"), refusal["reason"])
