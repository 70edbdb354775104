"""Looks for what would refuse a commit, before its new columns and wider types are declared. Those cannot be taken back."""

from collections.abc import Sequence
from urllib.parse import urlencode

from ._errors import ConflictError, RefusedError
from ._flush import Append
from ._nodes import Message, Nodes, table_path
from ._options import Options


def adds_rows(nodes: Nodes, append: Append, table_id: str, runs: Sequence[Message]) -> bool:
    """Raises the refusal. Returns False for a commit that can never add any, whose verdict is then the cluster's to give."""
    found = nodes.call("GET", f"{table_path(append.table)}?{urlencode({'producer': append.producer})}")
    table, last = found["table"], int(found["sequence"])
    if table["id"] != table_id or 0 < append.sequence <= last:
        return False
    if append.sequence > last + 1:
        raise _invalid(
            f'producer "{append.producer}" is at sequence {last}, so {last + 1} is next, not {append.sequence}'
        )
    _check_retained(table, oldest := min(run["window"] for run in runs))
    if append._replaces:
        _check_unchanged(nodes, table, append._replaces.message())
    else:
        _check_unfolded(table, oldest)
    return True


def _invalid(reason: str) -> RefusedError:
    return RefusedError("INVALID", f"nothing was added: {reason}")


def _check_retained(table: Message, window: int) -> None:
    if retention := table.get("retention"):
        # A joined cell stays until all of it has expired.
        cutoff = first = int(retention["cutoff"])
        for joined in (table.get("joining") or {}).get("joined", ()):
            if (
                0
                <= (start := cutoff - cutoff % int(joined["seconds"]))
                < max(int(joined["before"]), int(joined["target"]))
            ):
                first = start
        if window < first:
            raise _invalid(f"window {window} has expired: the table's retention keeps those from {first} on")


def _check_unfolded(table: Message, window: int) -> None:
    options, rule = Options.of_table(table["spec"]), table["spec"].get("downsampling")
    if rule and options.newest_wins and window + options.window_seconds <= int(rule["before"]):
        raise _invalid(f"window {window} is downsampled, so a row there could not overwrite one that was folded")


def _check_unchanged(nodes: Nodes, table: Message, read: Message) -> None:
    if (read["table_id"], read["incarnation"]) != (table["id"], table["incarnation"]):
        raise ConflictError("nothing was changed: the cells were read from another table, or before a restore")
    path = table_path(table["spec"]["name"])
    for deletion in _deletions(nodes, path) if int(table.get("open_deletions", 0)) else ():
        if deletion["state"] == "DELETION_STATE_OPEN" and _overlap(deletion["cells"] or {}, read["cells"]):
            raise ConflictError(
                f"nothing was changed: deletion {deletion['number']} is taking rows out of these cells: "
                "read them again once it is done"
            )
    for line in nodes.stream("GET", f"{path}/files?{urlencode(read['cells'])}"):
        for run in line["result"]["runs"]:
            if int(run["written"]) > int(read["version"]):
                raise ConflictError(
                    f"nothing was changed: window {run['window']} of partition {run['partition']!r} was written to at "
                    f"version {run['written']}, after it was read: read the cells again"
                )


def _deletions(nodes: Nodes, path: str) -> list[Message]:
    """Only an admin may see them."""
    try:
        return list(nodes.call("GET", f"{path}/deletions")["deletions"])
    except RefusedError:
        return []


def _overlap(*cells: Message) -> bool:
    def given(bound: str) -> list[str]:
        return [each[bound] for each in cells if each.get(bound) is not None]

    in_order = all(int(first) <= int(last) for first in given("min_window") for last in given("max_window"))
    return in_order and len(set(given("partition"))) <= 1
