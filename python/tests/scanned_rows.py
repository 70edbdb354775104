"""Reads what "tamp scan" prints back into the values that Arrow would give."""

import base64
import datetime as dt
import json
import uuid
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from tamp._columns import plain


def rows_of_scan(output: str, schema: pa.Schema) -> list[dict[str, Any]]:
    lines = (json.loads(line, parse_int=Decimal, parse_float=Decimal) for line in output.split("\n") if line)
    return [_value(line, pa.struct(schema)) for line in lines]


def _value(shown: Any, declared: pa.DataType) -> Any:
    kind, types = declared if declared.num_fields else plain(declared), pa.types
    if shown is None or isinstance(shown, bool):
        return shown
    if types.is_struct(kind):
        return {name: _value(member, kind.field(name).type) for name, member in shown.items()}
    if types.is_map(kind):
        return [(_value(entry["key"], kind.key_type), _value(entry["value"], kind.item_type)) for entry in shown]
    if kind.num_fields:
        return [_value(item, kind.value_type) for item in shown]
    if types.is_floating(kind):
        return float(shown) if kind == pa.float64() else float(np.float32(shown))
    if types.is_integer(kind) or types.is_duration(kind):
        return pa.scalar(int(shown), kind).as_py()
    if types.is_timestamp(kind):
        return pd.Timestamp(shown)
    if types.is_temporal(kind):
        return (dt.date if types.is_date(kind) else dt.time).fromisoformat(shown)
    if kind == pa.binary(16) and "-" in shown:
        return uuid.UUID(shown)
    return base64.b64decode(shown) if "binary" in str(kind) else shown
