import dataclasses
import datetime as dt
import json
import os
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from typing import Any, Self
from urllib.parse import urlencode

import pyarrow as pa

from ._arguments import instance, name, names, seconds, text, whole_number
from ._cells import Partitions, Windows, seconds_in
from ._deleting import Deletion, delete_rows, deletions
from ._describing import readers_metadata
from ._downsampling import Aggregate, downsampling
from ._errors import Error, NoVerdictError, RefusedError
from ._flush import Append, Appended, FlushError, flush, last_sequence
from ._follow import Follower
from ._follow_tables import TablesFollower
from ._joining import joining
from ._keys import Key
from ._lease import Grant, Lease
from ._listing import Selection, columns_of_files
from ._nodes import LOCAL_CLUSTER, Message, Nodes, table_path
from ._options import Options
from ._predicates import Predicate
from ._replacing import Replacement
from ._rows import as_table
from ._schemas import Schemas
from ._snapshot import Snapshot
from ._sources import check_in_order
from ._store import Stores
from ._writing import Writer


class Client:
    """A cluster's Parquet tables. Threads may share it.

    cluster, credential and ca default to TAMP_CLUSTER, TAMP_CREDENTIAL and TAMP_CA, as for the tamp command.
    The last two name files, and a credential turns TLS on. timeout is in seconds, for each call to the cluster with
    its retries. filesystem replaces the S3 client that is made from the cluster's settings and the AWS_ variables.
    """

    def __init__(
        self,
        cluster: str | Sequence[str] | None = None,
        *,
        credential: str | os.PathLike[str] | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = 60,
        filesystem: "pa.fs.FileSystem | None" = None,
    ) -> None:
        if cluster is None:
            cluster = os.environ.get("TAMP_CLUSTER") or LOCAL_CLUSTER
        if not isinstance(cluster, str):
            addresses = instance("cluster", cluster, Iterable, "HOST:PORT,HOST:PORT, or a list of addresses")
            cluster = ",".join(text("an address of the cluster", address) for address in addresses)
        if not (timeout := seconds("timeout", timeout)):
            raise ValueError("timeout is 0, so no call could succeed")
        if filesystem is not None:
            instance("filesystem", filesystem, pa.fs.FileSystem, "one of pyarrow's, such as a PyFileSystem")
        self._nodes = Nodes(
            cluster.replace(",", " ").split(),
            _file("credential", credential) or os.environ.get("TAMP_CREDENTIAL"),
            _file("ca", ca) or os.environ.get("TAMP_CA") or None,
            timeout,
        )
        self._stores = Stores(filesystem)
        self._schemas = Schemas(self._nodes)
        self._writer = Writer(self._nodes, self._stores, self._schemas, store_in_doubt=filesystem is not None)

    def close(self) -> None:
        self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def create_table(
        self,
        table: str,
        schema: pa.Schema,
        *,
        sort_by: Sequence[str] | None,
        newest_wins: bool = False,
        version: str | None = None,
        partition_by: str | None = None,
        window_by: str | None = None,
        window_length: dt.timedelta | None = None,
        policy: Mapping[str, int | Mapping[str, int | str]] | None = None,
        packs: bool = False,
    ) -> None:
        """Makes a table. If it exists with these keys, it gets any new columns and wider types, and keeps its policy.

        With sort_by=None, its rows have no keys, and stay in order of arrival.
        With newest_wins, it keeps one row for each value of the sort columns: the one that is highest in the version
        column if it has one, and of those the last appended.
        partition_by and window_by name the columns that give each row its cell. The second needs window_length.
        policy has the fields of the API's Policy, such as {"fan_in": 4, "layout": {"compression": "zstd", "compression_level": 9}}.
        With packs, the small files of a flush share objects. A table that exists keeps its own choice.
        """
        instance("schema", schema, pa.Schema, "a pyarrow.Schema")
        instance("newest_wins", newest_wins, bool, "True or False")
        sort_by = [] if sort_by is None else names("sort_by", sort_by)
        if newest_wins and not sort_by:
            raise ValueError("newest_wins needs sort_by, whose columns are the key")
        if version is not None and (not name("version", version) or not newest_wins or version in sort_by):
            raise ValueError("version needs newest_wins=True, and names a column that is not in sort_by")
        if (window_by is None) != (window_length is None):
            raise ValueError("give window_by and window_length together")
        keys = Options(
            sort_by,
            newest_wins,
            version,
            None if partition_by is None else name("partition_by", partition_by),
            None if window_by is None else name("window_by", window_by),
            0 if window_length is None else seconds_in("window_length", window_length),
            unsorted=not sort_by,
        )
        spec = {
            "name": name("table", table),
            "format": "parquet",
            "merge_rule": "MERGE_RULE_NEWEST_WINS" if newest_wins else "MERGE_RULE_APPEND_ONLY",
            "policy": _policy(policy),
            "format_options": json.dumps(keys.chosen(), ensure_ascii=False),
        }
        if instance("packs", packs, bool, "True or False"):
            spec["packs"] = "PACKS_ON"
        schema = schema.with_metadata(readers_metadata(schema))
        try:
            self._nodes.create_table(self._schemas.judge(spec, schema).spec)
        except RefusedError as refusal:
            if refusal.code != "EXISTS":
                raise
            self._extend(table, keys, schema)

    def _extend(self, table: str, keys: Options, schema: pa.Schema) -> None:
        current = self._nodes.call("GET", table_path(table))["table"]
        declared = Options.of_table(spec := current["spec"])
        if declared.sort_by != keys.sort_by:
            raise RefusedError("EXISTS", f"table {table!r} exists, and is sorted by {declared.sort_by or None}")
        # A table may have been tied to its columns since a program was written.
        if (declared.newest_wins, declared.version) != (keys.newest_wins, keys.version) or not (
            keys.chosen().items() <= declared.chosen().items()
        ):
            raise RefusedError("EXISTS", f"table {table!r} exists, and has the options {json.dumps(declared.chosen())}")
        if not declared.columns:
            spec = self._with_stored_columns(spec, current["id"])
        if self._schemas.judge(spec, schema).is_due:
            self._schemas.declare(spec, current["id"], schema)

    def _with_stored_columns(self, spec: Message, table_id: str) -> Message:
        """Files may have been committed with no columns declared. Other columns would hide theirs."""
        if not int(self._nodes.call("GET", table_path(spec["name"]))["table"]["files"]):
            return spec
        with self.snapshot(spec["name"]) as snapshot:
            return self._schemas.with_stored(spec, columns_of_files(snapshot._files, snapshot._store), table_id)

    def drop_columns(self, table: str, columns: Sequence[str]) -> None:
        """Hides columns at once. Merges then discard their values, and their names cannot be used again."""
        self._schemas.drop(name("table", table), names("columns", columns))

    def set_window_length(self, table: str, length: dt.timedelta) -> None:
        """Says how long the table's windows are, at most. A range of windows needs that, unless they are tied to a column."""
        whole = instance("length", length, dt.timedelta, "a timedelta").total_seconds()
        if whole < 1 or whole % 1:
            raise ValueError("the length must be a whole number of seconds, and at least one")
        path = table_path(name("table", table))
        seen = self._nodes.call("GET", path)["table"]
        if seen.get("retention"):
            raise Error(f'table {table!r} has a retention, which gives the length: change it with "tamp table retain"')
        change = {"retention": {"window_seconds": int(whole)}}
        self._nodes.call("PATCH", path, change | {"id": seen["id"], "revision": seen["revision"]})

    def join_windows(self, table: str, steps: Mapping[dt.timedelta, dt.timedelta]) -> None:
        """Has the cluster join old windows into longer ones, which cannot be undone.

        steps gives the age at which each length is made, such as {timedelta(days=1): timedelta(days=2)}.
        With none, nothing more is joined.
        """
        path, change = table_path(name("table", table)), {"joining": joining(steps)}
        seen = self._nodes.call("GET", path)["table"]
        self._nodes.call("PATCH", path, change | {"id": seen["id"], "revision": seen["revision"]})

    def delete_rows(
        self,
        table: str,
        where: Predicate,
        *,
        partition: str | None = None,
        min_window: int | None = None,
        max_window: int | None = None,
        dry_run: bool = False,
    ) -> Deletion:
        """Has workers delete the rows so far that meet a predicate, such as tamp.column("user") == "u3".

        Snapshots may have them until the result's wait() returns. A dry run only counts the files that may have any.
        """
        return delete_rows(self._nodes, Selection(table, partition, min_window, max_window), where, dry_run)

    def deletions(self, table: str) -> list[Deletion]:
        """Returns the table's open deletions, and the latest that have ended."""
        return deletions(self._nodes, name("table", table))

    def downsample(
        self,
        table: str,
        *,
        after: dt.timedelta | None,
        step: dt.timedelta | None = None,
        columns: Mapping[str, Aggregate] | None = None,
    ) -> None:
        """Has the workers make one row of each step's, once their cell is old, which cannot be undone.

        columns gives their aggregates, such as {"value": "sum", "samples": "count"}. Rows that differ in any other
        column stay apart. What is left out stays as the table has it, and after=None downsamples nothing more.
        """
        path = table_path(name("table", table))
        seen = self._nodes.call("GET", path)["table"]
        rule = downsampling(seen["spec"].get("downsampling"), after, step, columns)
        self._nodes.call("PATCH", path, {"downsampling": rule, "id": seen["id"], "revision": seen["revision"]})

    def choose_bounds(self, table: str, columns: Sequence[str]) -> None:
        """Has new files record the bounds of up to eight columns, beside those of times, so that filters skip files."""
        self._schemas.choose_bounds(name("table", table), [] if columns in ([], ()) else names("columns", columns))

    def sequence(self, table: str, producer: str) -> int:
        """Returns the last sequence that the producer committed, or the offset at which its last append ended, or 0."""
        return last_sequence(self._nodes, table, name("producer", producer))

    def offsets(self, producer: str, *, prefix: str = "") -> dict[str, int]:
        """Returns what sequence() would for each table whose name starts with prefix, unless that is 0."""
        query = urlencode({"producer": name("producer", producer), "prefix": text("prefix", prefix)})
        parts = self._nodes.stream("GET", f"/v1/offsets?{query}")
        return {each["table"]: int(each["offset"]) for part in parts for each in part["result"]["offsets"]}

    def append(
        self,
        table: str,
        rows: pa.Table,
        *,
        producer: str = "",
        sequence: int = 0,
        offsets: tuple[int, int] | None = None,
        read_from: int | None = None,
        partition: "Partitions | None" = None,
        window: "Windows | None" = None,
    ) -> Appended:
        """Sorts the rows and adds them in one transaction.

        partition and window are each one value, or a column with one for each row, such as windows_of makes.
        They are by default "" and 0, or come from the rows if the table has partition_by or window_by.
        With a producer, whose sequence starts at 1 and rises by 1, a repeat of the call adds nothing, at any age.
        One that Tamp cannot compare with the original raises SequenceUsedError.
        A writer that reads a log gives offsets in place of a sequence: the one that the table has stored, which is at
        first 0, and that of the first record which the rows do not cover. Another start raises WrongOffsetError.
        read_from is the offset from which it has read the log. After a recovery or a restore, the table demands it.
        """
        step = Append(table, rows, producer=producer, sequence=sequence, offsets=offsets, read_from=read_from)
        return self._commit(dataclasses.replace(step, partition=partition, window=window))

    def replace(
        self,
        read: Snapshot,
        rows: pa.Table,
        *,
        producer: str = "",
        sequence: int = 0,
        offsets: tuple[int, int] | None = None,
        read_from: int | None = None,
        partition: "Partitions | None" = None,
        window: "Windows | None" = None,
        remove_rows: bool = False,
    ) -> Appended:
        """Is append for rows that take the place of every cell that a snapshot was asked for, in one version.

        If anything was written to those cells since, it changes nothing, and raises ConflictError.
        It refuses fewer rows than the snapshot has, unless remove_rows is set. Then no rows at all erase the cells.
        partition and window may be left out where all of the cells have the same.
        """
        check_in_order(rows, partition=partition, window=window)
        replacement, rows = Replacement(read, remove_rows), as_table(rows)
        if partition is None and not read._options.partition_by:
            partition = replacement.partition(bool(rows.num_rows))
        if window is None and not read._options.window_by:
            window = replacement.window(bool(rows.num_rows))
        step = Append(read.table, rows, producer=producer, sequence=sequence, offsets=offsets, read_from=read_from)
        return self._commit(dataclasses.replace(step, partition=partition, window=window, _replaces=replacement))

    def _commit(self, append: Append) -> Appended:
        [outcome] = flush(self._nodes, self._write, self._writer.upload_kept, [append])
        if isinstance(outcome, Error):
            raise outcome
        return outcome

    def flush(self, appends: Iterable[Append]) -> list[Appended]:
        """Makes many appends at once, as a writer does that has rows for hundreds of tables.

        It is no transaction: one append that fails holds up no other. A FlushError then has each one's outcome.
        """
        outcomes = flush(self._nodes, self._write, self._writer.upload_kept, appends)
        appended = [outcome for outcome in outcomes if isinstance(outcome, Appended)]
        if len(appended) < len(outcomes):
            raise FlushError(outcomes)
        return appended

    def _write(self, lease: Grant, append: Append) -> list[Message]:
        runs = self._write_rows(lease, append) if append.rows.num_rows else []
        if append._replaces:
            append._replaces.check_count(runs)
        return runs

    def _write_rows(self, lease: Grant, append: Append) -> list[Message]:
        try:
            spec = lease.granted["table"]
            if not Options.of_table(spec).columns:
                spec = self._with_stored_columns(spec, lease.granted["table_id"])
            return self._writer.write(lease, spec, append)
        except NoVerdictError as error:
            raise Error(f"nothing was added: {error}") from None

    def snapshot(
        self,
        table: str,
        *,
        partition: str | None = None,
        min_window: int | None = None,
        max_window: int | None = None,
        key: Key = None,
        min_key: Key = None,
        max_key: Key = None,
        backup: str | None = None,
        at: datetime | str | None = None,
        where: str | None = None,
    ) -> Snapshot:
        """Pins and lists a version that has every append acknowledged so far. Close it when done.

        A key is a value of the first sort column, or a tuple for the first few. Ranges include both ends.
        where chooses rows as in SQL, such as "host = 'a' AND time >= '2026-01-31'", and lists only files that may have one.
        With backup, which is an id or "latest", it is the table as that backup has it.
        With at, a time that has a zone and is within the delete delay, it is the table as it was then.
        """
        if key is not None:
            if min_key is not None or max_key is not None:
                raise ValueError("give key, or else min_key and max_key")
            min_key = max_key = key
        selection = Selection(table, partition, min_window, max_window, min_key, max_key, backup, at, where)
        pin = self._pin(selection)
        try:
            parts = selection.parts(self._nodes)
            store, listed = self._stores.of(pin.granted if pin else parts[0]), parts[0]["table"]
            if pin and listed["id"] != pin.granted["table_id"]:
                raise Error(f"table {table!r} was dropped and made again just now. Ask for the snapshot again")
            return selection.snapshot(
                parts[0], [run for part in parts for run in part["runs"]], store, self._nodes, self._schemas, pin
            )
        except BaseException:
            if pin:
                pin.close()
            raise

    def _pin(self, selection: Selection) -> Lease | None:
        """A past state that has no files needs none."""
        path = table_path(selection.table) + "/pins"
        if not selection.at and not selection.backup:
            return Lease(self._nodes, path)
        # The name may be another table's by now, or none's. A listing of next to no cells says which had it.
        narrow = Selection(selection.table, None, 2**63 - 1, None, backup=selection.backup, at=selection.at)
        then = narrow.parts(self._nodes)[0]["table"]
        try:
            return Lease(self._nodes, f"{path}?id={then['id']}") if int(then["files"]) else None
        except (NoVerdictError, RefusedError):
            # A backup can be read while its table's shard is down, and that shard deletes nothing meanwhile.
            if selection.backup:
                return None
            raise

    def follow(
        self, table: str, *, partition: str | None = None, min_window: int | None = None, max_window: int | None = None
    ) -> Follower:
        """Returns a follower, which gives a snapshot of each new version and fetches only what changed."""
        return Follower(self._nodes, self._stores, self._schemas, Selection(table, partition, min_window, max_window))

    def follow_tables(self, prefix: str = "", *, interval: float = 1.0) -> TablesFollower:
        """Returns a follower of every table whose name starts with prefix, including those that are made later.

        It fetches only what changed, at most once in each interval of seconds, from 0.05 to 60.
        """
        return TablesFollower(self._nodes, self._stores, self._schemas, prefix, interval)


def _file(what: str, path: str | os.PathLike[str] | None) -> str | None:
    if path is not None and not isinstance(path, str | os.PathLike):
        # It may be the secret itself, so it is not shown.
        raise TypeError(f"{what} is a {type(path).__name__}, and must name a file")
    return None if path is None else os.fspath(path)


def _policy(policy: Mapping[str, Any] | None) -> Message:
    given = {} if policy is None else instance("policy", policy, Mapping, 'a dictionary, such as {"fan_in": 4}')
    return {text("a field of policy", field): _setting(field, value) for field, value in given.items()}


def _setting(field: str, value: Any) -> Any:
    if field == "layout":
        return _policy(instance("layout", value, Mapping, 'a dictionary, such as {"compression": "zstd"}'))
    if field == "compression":
        if text(field, value) not in _COMPRESSIONS:
            raise ValueError(f"compression is {value!r}, and must be one of {', '.join(_COMPRESSIONS)}")
        return _COMPRESSIONS[value]
    return value if isinstance(value, bool) else whole_number(field, value, range(1 << 64))


_COMPRESSIONS = {name: f"COMPRESSION_{name.upper()}" for name in ("none", "snappy", "zstd")} | {
    "inputs": "COMPRESSION_AS_INPUTS"
}
