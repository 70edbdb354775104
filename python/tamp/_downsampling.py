"""How a table's old rows become fewer."""

import datetime as dt
from collections.abc import Mapping
from typing import Literal, get_args

from ._arguments import instance, name
from ._cells import seconds_in
from ._nodes import Message

Aggregate = Literal["sum", "count", "min", "max", "last"]


def downsampling(
    had: Message | None, after: dt.timedelta | None, step: dt.timedelta | None, columns: Mapping[str, Aggregate] | None
) -> Message:
    """Takes from the table's rule what is not given."""
    if after is None and (step is not None or columns is not None):
        raise ValueError("after=None turns downsampling off, so it takes no step or columns")
    rule = (had or {}) | {"age_seconds": 0 if after is None else seconds_in("after", after)}
    if step is not None:
        rule["step_seconds"] = seconds_in("step", step)
    if columns is not None:
        listed = instance("columns", columns, Mapping, 'a dictionary, such as {"value": "sum", "samples": "count"}')
        rule["columns"] = [_folded(name("a column", column), aggregate) for column, aggregate in listed.items()]
    return rule


def _folded(column: str, aggregate: str) -> Message:
    if aggregate not in get_args(Aggregate):
        raise ValueError(
            f"the aggregate of column {column!r} is {aggregate!r}, and must be one of {get_args(Aggregate)}"
        )
    return {"column": column, "aggregate": f"AGGREGATE_{aggregate.upper()}"}
