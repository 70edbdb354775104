"""A commit's requirements hold, a creation happens whole or not at all, and what is acknowledged is kept."""

import concurrent.futures
import contextlib
import functools
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.exceptions import BadRequestError, CommitFailedException, TableAlreadyExistsError
from pyiceberg.schema import Schema
from pyiceberg.types import LongType, NestedField
from readers import catalog, cli, client, merge, publish, sql
from test_engine_tables import EVENTS, store
from test_engine_writes import ids_of, rows_of, with_trino

ROWS = pa.table({"id": [1], "v": ["a"]})


def load(name: str, address: str = "CATALOG") -> Any:
    return catalog(address).load_table(("default", name))


def at_once(*attempts: Callable[[], object]) -> int:
    """Returns how many succeeded. The others must have been told of a conflict."""

    def succeeds(attempt: Callable[[], object]) -> bool:
        with contextlib.suppress(CommitFailedException, TableAlreadyExistsError):
            attempt()
            return True
        return False

    with concurrent.futures.ThreadPoolExecutor(len(attempts)) as pool:
        return sum(pool.map(succeeds, attempts))


def test_one_of_many_upserts_inserts_a_key(name: str) -> None:
    publish(name, ROWS.schema)
    tables = [load(name, address) for address in ["CATALOG", "OTHER_CATALOG"] * 3]
    assert at_once(*(lambda table=table: table.upsert(ROWS, join_cols=["id"]) for table in tables)) == 1
    assert ids_of(name) == [1]


def test_merges_and_native_appends_are_no_conflict(name: str) -> None:
    publish(name, EVENTS)
    table = load(name)
    table.append(rows_of([0]))
    client.append(name, rows_of([1]))
    merge(name)
    table.append(rows_of([2]))
    assert ids_of(name) == [0, 1, 2]


def test_an_append_lands_once_through_conflicts_kills_and_repeats(name: str) -> None:
    publish(name, EVENTS, "--fan-in", "2")

    def append(n: int) -> None:
        load(name, "BALANCER").append(rows_of([n]))

    def write(first: int) -> None:
        for n in range(first, 18, 3):
            while not at_once(functools.partial(append, n)):
                pass

    assert at_once(*(lambda first=first: write(first) for first in range(3))) == 3
    assert ids_of(name) == list(range(18))


def test_trino_repeats_an_insert_that_conflicts(name: str) -> None:
    publish(name, EVENTS)
    sql("SELECT 1")
    assert at_once(*(lambda n=n: with_trino(name, [n], "CATALOG") for n in range(3))) == 3
    assert ids_of(name) == [0, 1, 2]


# Requests for the very same column and no rows can pass for copies of one, if they come at the same moment.
@pytest.mark.parametrize(("same", "appends"), [(False, False), (False, True), (True, True)])
def test_one_of_many_writers_adds_a_column(name: str, same: bool, appends: bool) -> None:
    publish(name, ROWS.schema)
    transactions = [load(name).transaction() for _ in range(4)]
    for n, transaction in enumerate(transactions):
        transaction.update_schema().add_column(column := "n" if same else f"n{n}", LongType()).commit()
        if appends:
            transaction.append(ROWS.append_column(column, pa.array([n])))
    assert at_once(*(transaction.commit_transaction for transaction in transactions)) == 1
    assert len(load(name).schema().columns) == 3
    assert ids_of(name) == [1] * appends


def test_a_failed_create_table_as_leaves_no_table(name: str) -> None:
    query = f"CREATE TABLE IF NOT EXISTS {name} AS SELECT 6 / n AS id FROM UNNEST(sequence(%d, 3)) AS t(n)"
    with pytest.raises(Exception, match="zero"):
        sql(query % 0)
    assert name not in cli("table", "list")
    sql(query % 1)
    assert ids_of(name) == [2, 3, 6]


def test_one_of_many_staged_creations_adds_its_rows(name: str) -> None:
    creations = [catalog().create_table_transaction(("default", name), EVENTS) for _ in range(4)]
    for n, creation in enumerate(creations):
        creation.append(rows_of([n]))
    assert not catalog().table_exists(("default", name))
    assert at_once(*(creation.commit_transaction for creation in creations)) == 1
    assert len(ids_of(name)) == 1


def test_a_creation_that_is_repeated_applies_once(name: str) -> None:
    creation = catalog().create_table_transaction(("default", name), ROWS.schema)
    creation.update_schema().add_column("n", LongType()).commit()
    creation.set_properties(owner="me")
    creation.append(ROWS)
    updates = creation._updates
    for _ in range(2):
        creation._updates = updates
        creation.commit_transaction()
    load(name).append(ROWS)
    assert ids_of(name) == [1, 1]
    assert load(name).schema().column_names == ["id", "v", "n"]
    assert load(name).properties["owner"] == "me"


def test_a_creation_whose_files_are_refused_leaves_no_table(name: str) -> None:
    creation = catalog().create_table_transaction(("default", name), ROWS.schema)
    creation.append(ROWS)
    listed = creation.table_metadata.current_snapshot().manifest_list
    with store().open_output_stream(listed.removeprefix("s3://")) as damaged:
        damaged.write(b"no Avro")
    with pytest.raises(BadRequestError):
        creation.commit_transaction()
    assert name not in cli("table", "list")


def test_a_new_table_keeps_its_comment_and_order(name: str) -> None:
    sql(f"CREATE TABLE {name} (id bigint) COMMENT 'kept' WITH (sorted_by = ARRAY['id ASC NULLS FIRST'])")
    assert load(name).properties["comment"] == "kept"
    assert str(load(name).sort_order().fields[0].null_order) == "NULLS FIRST"


def test_what_would_not_be_kept_is_refused(name: str) -> None:
    key = Schema(NestedField(1, "id", LongType(), required=True))
    table, new = catalog().create_table(("default", name), key), ("default", name + "_new")

    def set_key() -> None:
        with table.update_schema() as update:
            update.set_identifier_fields("id")

    cases: list[tuple[str, Callable[[], object]]] = [
        ("comment", lambda: table.update_schema().update_column("id", doc="lost").commit()),
        ("comment", lambda: table.update_schema().add_column("n", LongType(), doc="lost").commit()),
        ("comment", lambda: catalog().create_table(new, Schema(NestedField(1, "id", LongType(), doc="lost")))),
        ("identifier", set_key),
        ("identifier", lambda: catalog().create_table(new, Schema(*key.fields, identifier_field_ids=[1]))),
        ("format-version", lambda: catalog().create_table(new, key, properties={"format-version": "3"})),
        ("write.data.path", lambda: catalog().create_table(new, key, properties={"write.data.path": "s3://tamp/x"})),
        ("set-properties", lambda: table.transaction().set_properties(owner="me").commit_transaction()),
        ("no properties", lambda: catalog().create_namespace("space", {"owner": "me"})),
    ]
    for cause, attempt in cases:
        with pytest.raises(BadRequestError, match=cause):
            attempt()
    assert not catalog().table_exists(new)
