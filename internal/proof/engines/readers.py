"""Each engine's reading of a table, as values that can be compared."""

import base64
import dataclasses
import datetime
import decimal
import functools
import json
import operator
import os
import struct
import subprocess
import time
import uuid
from collections.abc import Callable, Iterable
from typing import Any

import polars as pl
import pyarrow as pa
import trino
from pyiceberg import conversions, expressions
from pyiceberg.catalog.rest import RestCatalog

import tamp

Row = dict[str, Any]
client = tamp.Client()


def catalog(address: str = "CATALOG", **properties: str) -> Any:
    return RestCatalog("tamp", uri=os.environ[address], token=os.environ["TOKEN"], **properties)


def planning_catalog(address: str = "CATALOG") -> Any:
    return catalog(address, **{"rest-scan-planning-enabled": "true"})


def run(*args: str) -> bytes:
    done = subprocess.run(args, capture_output=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(done.stderr.decode())
    return done.stdout


def cli(*args: str) -> str:
    return run(os.environ["RUN_AS_TAMP"], *args).decode()


def until(condition: Callable[[], object], seconds: float = 180) -> None:
    end = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < end, "it never happened"
        time.sleep(0.1)


def _query(text: str, *values: Any) -> list[Row]:
    host, port = os.environ["TRINO"].split(":")
    connection = trino.dbapi.connect(
        host=host, port=int(port), user="u", catalog="tamp", schema="default", timezone="UTC"
    )
    cursor = connection.cursor()
    rows = cursor.execute(text, values or None).fetchall()
    return [dict(zip([column.name for column in cursor.description or []], row)) for row in rows]


@functools.cache
def _await_trino() -> None:
    rows = pa.table({"id": [1]})
    publish("first", rows.schema)
    client.append("first", rows)

    def serves() -> bool:
        try:
            return bool(_query("SELECT * FROM first"))
        except trino.exceptions.Error as error:
            print(error)
            return False

    until(serves, 400)


def sql(text: str, *values: Any) -> list[Row]:
    _await_trino()
    return _query(text, *values)


COMPARISONS = {
    "=": (operator.eq, expressions.EqualTo),
    "!=": (operator.ne, expressions.NotEqualTo),
    "<": (operator.lt, expressions.LessThan),
    "<=": (operator.le, expressions.LessThanOrEqual),
    ">": (operator.gt, expressions.GreaterThan),
    ">=": (operator.ge, expressions.GreaterThanOrEqual),
}


@dataclasses.dataclass
class Filter:
    column: str
    operator: str
    value: Any = None

    def passes(self, row: Row) -> bool:
        if self.value is None:
            return (row[self.column] is None) == (self.operator == "IS NULL")
        return row[self.column] is not None and bool(COMPARISONS[self.operator][0](row[self.column], self.value))

    def for_pyiceberg(self) -> Any:
        if self.value is None:
            return (expressions.IsNull if self.operator == "IS NULL" else expressions.NotNull)(self.column)
        return COMPARISONS[self.operator][1](self.column, self.value)

    def for_polars(self) -> Any:
        column = pl.col(self.column)
        if self.value is None:
            return column.is_null() if self.operator == "IS NULL" else column.is_not_null()
        return COMPARISONS[self.operator][0](column, getattr(self.value, "bytes", self.value))


def _scan(table: Any, where: Filter | None, snapshot: int | None) -> list[Row]:
    scan = table.scan(where.for_pyiceberg() if where else expressions.AlwaysTrue(), snapshot_id=snapshot)
    return list(scan.to_arrow().to_pylist())


def by_pyiceberg(name: str, where: Filter | None, tag: str) -> list[Row]:
    table = catalog().load_table(("default", name))
    return _scan(table, where, table.refs()[tag].snapshot_id)


def by_plan_of_snapshot(name: str, where: Filter | None, tag: str) -> list[Row]:
    table = catalog().load_table(("default", name))
    table.catalog = planning_catalog("OTHER_CATALOG")  # As a load balancer may do.
    return _scan(table, where, table.refs()[tag].snapshot_id)


def by_polars(name: str, where: Filter | None, tag: str) -> list[Row]:
    table = catalog().load_table(("default", name))
    frame = pl.scan_iceberg(table, snapshot_id=table.refs()[tag].snapshot_id)
    return list((frame.filter(where.for_polars()) if where else frame).collect().to_dicts())


def by_go(name: str, where: Filter | None, tag: str) -> list[Row]:
    words = [where.column, where.operator] if where else []
    if where and where.value is not None:
        field = catalog().load_table(("default", name)).schema().find_field(where.column)
        words.append(conversions.to_bytes(field.field_type, where.value).hex())
    return list(pa.ipc.open_stream(run(os.environ["GO_ENGINE"], "scan", name, tag, *words)).read_all().to_pylist())


def by_trino(name: str, where: Filter | None, tag: str) -> list[Row]:
    text = f'SELECT * FROM "{name}"' + ("" if tag == "main" else f" FOR VERSION AS OF '{tag}'")
    if where is None:
        return sql(text)
    text += f' WHERE "{where.column}" {where.operator}'
    return sql(text) if where.value is None else sql(text + " ?", where.value)


Reader = Callable[[str, Filter | None, str], list[Row]]
READERS: list[Reader] = [by_pyiceberg, by_plan_of_snapshot, by_polars, by_go, by_trino]


def typed(value: Any, kind: pa.DataType) -> Any:
    """Gives one form to a value as any engine returns it, or as "tamp scan" prints it."""
    types = pa.types
    if value is None:
        return None
    if types.is_struct(kind):
        parts = value if isinstance(value, dict) else dict(zip(kind.names, value))
        parts = {name.lower(): part for name, part in parts.items()}  # Trino has no capitals.
        return {field.name: typed(parts.get(field.name.lower()), field.type) for field in kind}
    if types.is_map(kind):
        entries = value.items() if isinstance(value, dict) else value
        pairs = [(entry["key"], entry.get("value")) if isinstance(entry, dict) else entry for entry in entries]
        return sorted((typed(key, kind.key_type), typed(item, kind.item_type)) for key, item in pairs)
    if types.is_list(kind) or types.is_large_list(kind):
        return [typed(item, kind.value_type) for item in value]
    if kind == pa.uuid():
        return uuid.UUID(bytes=value) if isinstance(value, bytes) else uuid.UUID(str(value))
    if types.is_floating(kind):
        return struct.unpack("f", struct.pack("f", float(value)))[0] if kind == pa.float32() else float(value)
    if types.is_decimal(kind):
        return decimal.Decimal(value).quantize(decimal.Decimal(10) ** -kind.scale, context=decimal.Context(40))
    if types.is_timestamp(kind):
        return datetime.datetime.fromisoformat(str(value))
    if types.is_date(kind):
        return datetime.date.fromisoformat(str(value))
    if types.is_time(kind):
        return datetime.time.fromisoformat(str(value))
    if isinstance(value, str) and "binary" in str(kind):
        return base64.b64decode(value)
    return value


def scanned(name: str, *flags: str) -> tuple[pa.DataType, list[Row]]:
    with client.snapshot(name) as snapshot:
        kind = pa.struct(snapshot.dataset().schema)
    lines = cli("scan", name, *flags).splitlines()
    return kind, [typed(json.loads(line, parse_float=decimal.Decimal, parse_int=_number), kind) for line in lines]


def _number(text: str) -> float:
    return -0.0 if text == "-0" else int(text)


def differences(
    name: str, filters: Iterable[Filter | None] = (None,), readers: Iterable[Reader] = READERS, tag: str = "main"
) -> list[str]:
    """Returns how each reader's rows differ from those of "tamp scan"."""
    kind, rows = scanned(name, *([] if tag == "main" else ["--backup", tag]))
    found = []
    for where in filters:
        wanted = sorted(repr(row) for row in rows if where is None or where.passes(row))
        for reader in readers:
            try:
                got = sorted(repr(typed(row, kind)) for row in reader(name, where, tag))
            except (Exception, pl.exceptions.PanicException) as error:  # noqa: BLE001
                got = [repr(error)[:400]]
            if got != wanted:
                lacks, adds = sorted(set(wanted) - set(got)), sorted(set(got) - set(wanted))
                found.append(f"{reader.__name__}, {where}: {len(got)} of {len(wanted)}, -{lacks[:1]} +{adds[:1]}")
    return found


def check(
    name: str, filters: Iterable[Filter | None] = (None,), readers: Iterable[Reader] = READERS, tag: str = "main"
) -> None:
    found = differences(name, filters, readers, tag)
    assert not found, "\n".join(found)


def publish(name: str, schema: pa.Schema, *flags: str, **options: Any) -> None:
    client.create_table(name, schema, sort_by=options.pop("sort_by", ["id"]), **options)
    cli("table", "alter", name, "--iceberg", *flags)


def files(name: str) -> int:
    with client.snapshot(name) as snapshot:
        return len(snapshot.files)


def merge(name: str, left: int = 1) -> None:
    cli("table", "merge", name)
    until(lambda: files(name) == left)
