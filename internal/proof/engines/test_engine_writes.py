"""Engines create tables, add columns and append. Anything else is refused, and changes nothing."""

import concurrent.futures
import contextlib
import datetime as dt
import os
import re
from collections.abc import Callable
from pathlib import Path

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow.fs import FileSelector
from pyiceberg.exceptions import BadRequestError, CommitFailedException, CommitStateUnknownException
from pyiceberg.types import LongType, StringType
from readers import Filter, catalog, check, cli, client, files, planning_catalog, publish, run, scanned, sql, typed
from test_engine_tables import EVENTS, HOUR, START, events, store
from test_engine_types import LEAVES, NESTED, POINT

import tamp


def ids_of(name: str) -> list[int]:
    return sorted(row["id"] for row in scanned(name)[1])


def rows_of(ids: list[int]) -> pa.Table:
    return pa.table([ids, [str(n % 2) for n in ids], [START + n % 3 * HOUR for n in ids]], schema=EVENTS)


def with_pyiceberg(name: str, ids: list[int], address: str) -> None:
    catalog(address).load_table(("default", name)).append(rows_of(ids))


def with_polars(name: str, ids: list[int], address: str) -> None:
    pl.from_arrow(rows_of(ids)).write_iceberg(catalog(address).load_table(("default", name)), mode="append")


def with_go(name: str, ids: list[int], address: str) -> None:
    run("env", "CATALOG=" + os.environ[address], os.environ["GO_ENGINE"], "append", name, *map(str, ids))


def with_trino(name: str, ids: list[int], address: str) -> None:
    values = ", ".join(f"({n}, '{n % 2}', TIMESTAMP '2026-01-01 0{n % 3}:30:00 UTC')" for n in ids)
    sql(f"INSERT INTO {'tamp' if address == 'CATALOG' else 'balancer'}.default.{name} VALUES {values}")


Writer = Callable[[str, list[int], str], None]
WRITERS: list[Writer] = [with_pyiceberg, with_polars, with_go, with_trino]


@pytest.mark.parametrize("length", [dt.timedelta(minutes=10), 7 * HOUR])
def test_appends_are_sorted_and_put_in_their_cells(name: str, length: dt.timedelta) -> None:
    publish(name, EVENTS, partition_by="tenant", window_by="at", window_length=length)
    # Without its optional Rust core, pyiceberg cannot divide rows by the hour.
    writers = WRITERS[2:] if length < HOUR else WRITERS
    for n, writer in enumerate(writers):
        writer(name, [10 * n + i for i in [7, 2, 9, 0, 4, 1, 8, 3, 6, 5]], "CATALOG")
    assert ids_of(name) == list(range(10 * len(writers)))
    check(name, [None, Filter("tenant", "=", "1"), Filter("at", ">", START)])
    cli("verify", "--contents", name)


def test_each_append_lands_once_through_kills_and_repeats(name: str) -> None:
    publish(name, EVENTS, "--fan-in", "2", "--iceberg-blind-appends", partition_by="tenant")

    def write(number: int) -> None:
        for first in range(2 * number, 80, 8):
            WRITERS[number](name, [first + 1, first], "BALANCER")

    sql("SELECT 1")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(write, range(4)))
    assert ids_of(name) == list(range(80))
    cli("verify", "--contents", name)


def test_blind_appends_from_an_old_version_do_not_conflict(name: str) -> None:
    publish(name, EVENTS, "--iceberg-blind-appends")
    first, second = (catalog().load_table(("default", name)) for _ in range(2))
    first.append(rows_of([0]))
    with second.transaction() as both:
        both.append(rows_of([1]))
        both.append(rows_of([2]))
    assert sorted(second.scan().to_arrow()["id"].to_pylist()) == ids_of(name) == [0, 1, 2]


@pytest.mark.parametrize("blind", [True, False])
def test_a_transaction_that_grew_after_its_answer_was_lost(
    name: str, blind: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    publish(name, EVENTS, "--iceberg-blind-appends" if blind else "--no-iceberg-blind-appends")
    table = catalog().load_table(("default", name))
    transaction, commit = table.transaction(), table.catalog.commit_table

    def lose_the_answer(*args: object) -> None:
        commit(*args)
        raise ConnectionError

    transaction.append(rows_of([0]))
    monkeypatch.setattr(table.catalog, "commit_table", lose_the_answer)
    with pytest.raises(ConnectionError):
        transaction.commit_transaction()
    monkeypatch.undo()
    transaction.append(rows_of([1]))
    # Its own first half has changed main. A conflict would have the writer append that half again.
    with contextlib.nullcontext() if blind else pytest.raises(CommitStateUnknownException, match="committed 1 of"):
        transaction.commit_transaction()
    assert ids_of(name) == ([0, 1] if blind else [0])


@pytest.mark.parametrize("cause", ["parquet", "expired"])
def test_a_refused_append_leaves_no_column(name: str, cause: str) -> None:
    publish(name, EVENTS, window_by="at", window_length=7 * HOUR)
    table = catalog().load_table(("default", name))
    transaction = table.transaction()
    transaction.update_schema().add_column("n", LongType()).commit()
    transaction.append(rows_of([0]).append_column("n", pa.array([1])))
    if cause == "expired":
        cli("table", "retain", name, "24h", "--yes")
    else:
        staged = store().get_file_info(FileSelector(table.location().removeprefix("s3://"), recursive=True))
        (file,) = (file for file in staged if file.path.endswith(".parquet"))
        with store().open_output_stream(file.path) as damaged:
            damaged.write(bytes(file.size))
    with pytest.raises(BadRequestError, match=cause):
        transaction.commit_transaction()
    assert table.refresh().schema().column_names == EVENTS.names


def test_an_append_beyond_a_commits_limits_leaves_no_column(name: str) -> None:
    publish(name, EVENTS, sort_by=["tenant"], window_by="at", window_length=7 * HOUR)
    table = catalog().load_table(("default", name))
    transaction = table.transaction()
    transaction.update_schema().add_column("n", LongType()).commit()
    transaction.append(events(0, ["a" * 4000], [START + 7 * n * HOUR for n in range(400)]))
    with pytest.raises(BadRequestError, match="bytes"):
        transaction.commit_transaction()
    assert table.refresh().schema().column_names == EVENTS.names


def test_every_type_is_created_and_written(name: str) -> None:
    cases = LEAVES | NESTED
    rows = pa.table({"id": [3, 1, 2, 0]} | {case: pa.array(values, kind) for case, (kind, values) in cases.items()})
    catalog().create_table(("default", name), rows.schema).append(rows)
    # Trino would make the fields of this column optional.
    copied = rows.drop_columns("wrapped")
    quoted = ", ".join(f'"{column}"' for column in copied.column_names)
    sql(f"CREATE TABLE {name}_copy AS SELECT {quoted} FROM {name}")
    sql(f"INSERT INTO {name} SELECT * FROM {name}")
    for table, wanted in [(name, rows.to_pylist() * 2), (name + "_copy", copied.to_pylist())]:
        kind, stored = scanned(table)
        assert sorted(map(repr, stored)) == sorted(repr(typed(row, kind)) for row in wanted)
        check(table)


def test_tables_are_created_with_partitions_and_gain_columns(name: str) -> None:
    layout = "partitioning = ARRAY['tenant', 'day(at)'], sorted_by = ARRAY['id']"
    sql(f"CREATE TABLE {name} (id bigint NOT NULL, tenant varchar, at timestamp(6) with time zone) WITH ({layout})")
    with_trino(name, [1, 0], "CATALOG")
    assert files(name) == 2
    sql(f"ALTER TABLE {name} ADD COLUMN price decimal(9, 2)")
    with catalog().load_table(("default", name)).update_schema() as update:
        update.add_column("note", StringType())
    sql(f"INSERT INTO {name} VALUES (2, 'a', now(), -1.5, 'x')")
    assert [(str(row["price"]), row["note"]) for row in scanned(name)[1] if row["id"] == 2] == [("-1.50", "x")]
    check(name, [None, Filter("note", "IS NULL")])


def test_engines_append_to_columns_whose_names_they_respell(name: str) -> None:
    rows = pa.table({"id": [1], "user-id": [2], "2 é": ["a"], "s": [{"a.b": [3]}], "a_x2Db": [4]})
    publish(name, rows.schema, sort_by=["user-id"])
    catalog().load_table(("default", name)).append(rows)
    sql(f"INSERT INTO {name} SELECT * FROM {name}")
    assert scanned(name)[1] == rows.to_pylist() * 2


def test_other_changes_are_refused(name: str) -> None:
    publish(name, EVENTS)
    publish(name + "_other", EVENTS)
    client.append(name, events(0, ["a", "b"], [START]))
    table, mapped, other = (catalog().load_table(("default", each)) for each in [name, name, name + "_other"])
    outside = ["s3://tamp/outside/f.parquet", other.location() + "/f.parquet"]
    for path in outside:
        pq.write_table(rows_of([9]), path.removeprefix("s3://"), filesystem=store())
    # This spares add_files a change of the table's properties, which would be refused first.
    mapped.metadata.properties["schema.name-mapping.default"] = table.schema().name_mapping.model_dump_json()
    before = cli("table", "show", name, "--json")
    cases: list[tuple[str, Callable[[], object]]] = [
        ("only append", lambda: table.overwrite(rows_of([9]))),
        ("only append", lambda: table.delete("id = 0")),
        ("only append", lambda: sql(f"DELETE FROM {name} WHERE id = 0")),
        ("only append", lambda: sql(f"UPDATE {name} SET id = 5")),
        ("flink", lambda: table.append(rows_of([9]), {"flink.max-committed-checkpoint-id": "1"})),
        ("kafka", lambda: table.append(rows_of([9]), {"kafka.connect.offsets.a.b": "{}"})),
        ("main", lambda: table.append(rows_of([9]), branch="audit")),
        ("outside the table's location", lambda: mapped.add_files(outside[:1])),
        ("outside the table's location", lambda: mapped.add_files(outside[1:])),
        ("renamed", lambda: table.update_schema().rename_column("tenant", "t").commit()),
        ("drop-columns", lambda: table.update_schema().delete_column("tenant").commit()),
        ("at the end", lambda: table.update_schema().add_column("n", LongType()).move_first("n").commit()),
        ("add-spec", lambda: table.update_spec().add_identity("tenant").commit()),
        ("tamp table", lambda: sql(f"DROP TABLE {name}")),
        ("has a table", lambda: catalog().create_table(("default", name), EVENTS)),
        ("partition field", lambda: sql("CREATE TABLE b (id bigint) WITH (partitioning = ARRAY['bucket(id, 4)'])")),
    ]
    for cause, attempt in cases:
        with pytest.raises(Exception, match=".") as refusal:
            attempt()
        assert cause in str(refusal.value) + str(getattr(refusal.value, "failure_info", ""))
    assert cli("table", "show", name, "--json") == before
    check(name)


@pytest.mark.parametrize("layout", [{}, {"partition_by": "id", "window_by": "at", "window_length": 7 * HOUR}])
def test_an_overwrite_that_matches_no_row_is_refused(name: str, layout: dict[str, object]) -> None:
    publish(name, EVENTS, **layout)
    empty, appended = (catalog().load_table(("default", name)) for _ in range(2))
    appended.append(rows_of([0]))
    attempts: list[Callable[[], object]] = [
        lambda: empty.overwrite(rows_of([9])),
        lambda: pl.from_arrow(rows_of([9])).write_iceberg(empty, mode="overwrite"),
        lambda: appended.overwrite(rows_of([9]), "id = 9"),
        lambda: planning_catalog().load_table(("default", name)).overwrite(rows_of([9]), "id > 5 AND tenant = '1'"),
        lambda: run(os.environ["GO_ENGINE"], "overwrite", name, "9"),
        lambda: sql(
            f"MERGE INTO {name} t USING (VALUES 9) s(id) ON t.id = s.id"
            " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'a', now())"
        ),
    ]
    for attempt in attempts:
        with pytest.raises(Exception, match=".") as refusal:
            attempt()
        assert "nothing was changed" in str(refusal.value) + str(getattr(refusal.value, "failure_info", ""))
    assert ids_of(name) == [0]
    (decoy,) = (file for file in empty.inspect.files().to_pylist())
    assert pq.read_table(decoy["file_path"].removeprefix("s3://"), filesystem=store()).num_rows == 0


def test_an_append_to_a_table_that_was_dropped_and_made_again_fails(name: str) -> None:
    publish(name, EVENTS)
    old = catalog().load_table(("default", name))
    cli("table", "drop", name, "--yes")
    publish(name, EVENTS)
    with pytest.raises(CommitFailedException, match="dropped.*nothing was changed"):
        old.append(rows_of([0]))
    assert ids_of(name) == []


def test_no_way_leads_to_a_list_of_structs_that_may_be_null(name: str) -> None:
    optional = pa.schema({"id": pa.int64(), "v": pa.list_(POINT)})
    with pytest.raises(BadRequestError, match='column "v".*not null'):
        catalog().create_table(("default", name), optional)
    table = catalog().create_table(("default", name), optional.set(1, optional.field("v").with_nullable(False)))
    with pytest.raises(BadRequestError, match='column "v".*not null'):
        table.update_schema().make_column_optional("v").commit()
    with pytest.raises(BadRequestError, match='column "w".*not null'):
        table.update_schema().add_column("w", table.schema().find_type("v")).commit()
    with pytest.raises(tamp.BadDataError, match='column "v".*not null'):
        client.append(name, pa.table([[1], [None]], schema=optional))


def test_the_readmes_query(capsys: pytest.CaptureFixture[str]) -> None:
    cli("table", "create", "requests", "--format=parquet", '--format-options={"sort_by": ["host"]}', "--iceberg")
    (code,) = re.findall(r"```python\n(import polars.*?)```", Path("../../../README.md").read_text(), re.DOTALL)
    secured = f"{os.environ['CATALOG']!r}, token={os.environ['TOKEN']!r}"
    exec(code.replace('"http://127.0.0.1:7404"', secured), {})  # noqa: S102
    assert "1234" in capsys.readouterr().out
