import base64
import dataclasses
import os
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from typing import Self
from urllib.parse import urlencode

import pyarrow as pa

from ._arguments import instance, name, names, seconds, text, whole_number
from ._cells import Partitions, Windows, by_cell
from ._columns import columns_of
from ._errors import BadDataError, Error, NoVerdictError, RefusedError
from ._flush import Append, Appended, FlushError, flush, in_parallel
from ._follow import Follower
from ._keys import Key
from ._lease import Grant, Lease
from ._listing import Selection, columns_of_files, table_path
from ._marks import has_categories_in_data
from ._nodes import LOCAL_CLUSTER, Message, Nodes
from ._options import Options
from ._replacing import Replacement
from ._rows import as_table, fit_nulls
from ._run import Part, SortedRows, sort_types
from ._snapshot import Snapshot
from ._store import Stores, checksum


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
        self._store_in_doubt = filesystem is not None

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
        sort_by: Sequence[str],
        newest_wins: bool = False,
        version: str | None = None,
        policy: Mapping[str, int] | None = None,
    ) -> None:
        """Makes a table. If it exists with this sort_by, any new columns are added and its policy stays as it is.

        With newest_wins, it keeps one row for each value of the sort columns: the one that is highest in the version
        column if it has one, and of those the last appended.
        policy has the fields of the API's Policy, such as {"fan_in": 4}.
        """
        table, sort_by = name("table", table), names("sort_by", sort_by)
        instance("schema", schema, pa.Schema, "a pyarrow.Schema")
        instance("newest_wins", newest_wins, bool, "True or False")
        if version is not None and (not name("version", version) or not newest_wins or version in sort_by):
            raise ValueError("version needs newest_wins=True, and names a column that is not in sort_by")
        sort_types(columns_of(schema), sort_by)
        # Ordered categories are in the rows, so the first append declares such a column.
        known = [pa.field(f.name, pa.null()) if has_categories_in_data(f) else f for f in schema]
        empty = fit_nulls(pa.Table.from_batches([], pa.schema(known, schema.metadata)), {})
        keyed = Options(list(sort_by), newest_wins, version)
        options = keyed.admit(keyed.of_rows(empty))
        spec = {
            "name": table,
            "format": "parquet",
            "merge_rule": "MERGE_RULE_NEWEST_WINS" if newest_wins else "MERGE_RULE_APPEND_ONLY",
            "policy": _policy(policy),
            "format_options": options.text(),
        }
        try:
            self._nodes.create_table(spec)
        except RefusedError as refusal:
            if refusal.code != "EXISTS":
                raise
            self._declare(table, options)

    def _declare(self, table: str, options: Options, table_id: str | None = None) -> None:
        while True:
            current = self._nodes.call("GET", table_path(table))["table"]
            if table_id not in (None, current["id"]):
                return  # The lease's table was dropped, so its commit will be late.
            declared = found = Options.of_table(current["spec"])
            if declared.sort_by != options.sort_by:
                raise RefusedError("EXISTS", f"table {table!r} exists, and is sorted by {declared.sort_by}")
            if (declared.newest_wins, declared.version) != (options.newest_wins, options.version):
                rule = f"newest_wins={declared.newest_wins} and version={declared.version!r}"
                raise RefusedError("EXISTS", f"table {table!r} exists, and has {rule}")
            if not declared.columns and int(current["files"]):
                with self.snapshot(table) as snapshot:
                    columns = columns_of_files(snapshot.files, snapshot._store)
                found = dataclasses.replace(declared, columns=columns, marks=options.marks)
            wider = found.admit(options)
            if wider == declared:
                return
            change = {"id": current["id"], "revision": current["revision"]}
            try:
                self._nodes.call("PATCH", table_path(table), change | {"format_options": wider.text()})
                return
            except RefusedError as refusal:
                if refusal.code != "CONFLICT":
                    raise

    def sequence(self, table: str, producer: str) -> int:
        """Returns the last sequence that the producer committed, or 0."""
        query = urlencode({"producer": name("producer", producer)})
        return int(self._nodes.call("GET", f"{table_path(table)}?{query}")["sequence"])

    def append(
        self,
        table: str,
        rows: pa.Table,
        *,
        producer: str = "",
        sequence: int = 0,
        partition: Partitions = "",
        window: Windows = 0,
    ) -> Appended:
        """Sorts the rows and adds them in one transaction.

        partition and window are each one value, or a column with one for each row, such as windows_of makes.
        With a producer, whose sequence starts at 1 and rises by 1, a repeat of the call adds nothing, at any age.
        One that Tamp cannot compare with the original raises SequenceUsedError.
        """
        return self._commit(
            Append(table, rows, producer=producer, sequence=sequence, partition=partition, window=window)
        )

    def replace(
        self,
        read: Snapshot,
        rows: pa.Table,
        *,
        producer: str = "",
        sequence: int = 0,
        partition: "Partitions | None" = None,
        window: "Windows | None" = None,
    ) -> Appended:
        """Is append for rows that take the place of every cell that a snapshot was asked for, in one version.

        If anything was written to those cells since, it changes nothing, and raises ConflictError.
        With no rows it erases them. partition and window may be left out where all of the cells have the same.
        """
        replacement, rows = Replacement(read), as_table(rows)
        partition = replacement.partition(bool(rows.num_rows)) if partition is None else partition
        window = replacement.window(bool(rows.num_rows)) if window is None else window
        cells = Append(read.table, rows, producer=producer, sequence=sequence, partition=partition, window=window)
        return self._commit(dataclasses.replace(cells, _replaces=replacement))

    def _commit(self, append: Append) -> Appended:
        [outcome] = flush(self._nodes, self._write, [append])
        if isinstance(outcome, Error):
            raise outcome
        return outcome

    def flush(self, appends: Iterable[Append]) -> list[Appended]:
        """Makes many appends at once, as a writer does that has rows for hundreds of tables.

        It is no transaction: one append that fails holds up no other. A FlushError then has each one's outcome.
        """
        outcomes = flush(self._nodes, self._write, appends)
        appended = [outcome for outcome in outcomes if isinstance(outcome, Appended)]
        if len(appended) < len(outcomes):
            raise FlushError(outcomes)
        return appended

    def _write(self, lease: Grant, append: Append) -> list[Message]:
        """Uploads one run for each cell that has rows."""
        if not append.rows.num_rows:
            return []
        spec = lease.granted["table"]
        declared = Options.of_table(spec)
        rows = fit_nulls(append.rows, declared.columns)
        own = declared.of_rows(rows)
        # Declarations only grow, so rows that fit the lease's spec fit every later one.
        adds_columns = declared.admit(own) != declared
        target_bytes = int(spec["policy"]["target_file_bytes"])

        def write_run(numbered: tuple[int, tuple[str, int, pa.Table]]) -> Message:
            number, (partition, window, cell) = numbered
            ordered = SortedRows(cell, own)
            if append._replaces:
                append._replaces.note(partition, window, ordered.keys)
            parts = ordered.parts(target_bytes)
            files = [self._upload(lease, f"{number}-{i}.parquet", part) for i, part in enumerate(parts)]
            return {"partition": partition, "window": window, "files": files}

        try:
            runs = in_parallel(write_run, list(enumerate(by_cell(rows, append.partition, append.window))))
            # Last, so that rows that are refused leave no column behind.
            if adds_columns:
                self._declare(spec["name"], own, lease.granted["table_id"])
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError, pa.ArrowCapacityError) as error:
            raise BadDataError(f"the rows cannot be sorted and written as Parquet: {error}") from error
        except NoVerdictError as error:
            raise Error(f"nothing was added: {error}") from None
        return runs

    def _upload(self, lease: Grant, file_name: str, part: Part) -> Message:
        path = lease.granted["prefix"] + file_name
        self._stores.of(lease.granted).put(path, part.data)
        if self._store_in_doubt and lease.granted.get("store_moved"):
            self._confirm_store(lease, path)
        lease.progress += 1
        return {
            "path": path,
            "bytes": len(part.data),
            "rows": part.rows,
            "min_key": base64.b64encode(part.min_key).decode(),
            "max_key": base64.b64encode(part.max_key).decode(),
            "checksum": checksum(part.data),
            "tombstones": 0,
        }

    def _confirm_store(self, lease: Grant, uploaded: str) -> None:
        """A filesystem that was given may lead to where the store once was. One upload that the cluster finds settles it."""
        query = table_path(lease.granted["table"]["name"]) + "/object?" + urlencode({"path": uploaded})
        if not self._nodes.call("GET", query)["found"]:
            raise Error(
                f"nothing was added: the store has moved to {lease.granted['store']['endpoint']}, which lacks the "
                "upload. Make a new Client, with a filesystem for that store"
            )
        self._store_in_doubt = False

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
    ) -> Snapshot:
        """Pins and lists a version that has every append acknowledged so far. Close it when done.

        A key is a value of the first sort column, or a tuple for the first few. Ranges include both ends.
        With backup, which is an id or "latest", it is the table as that backup has it. The backup then keeps its files.
        With at, a time that has a zone and is within the delete delay, it is the table as it was then.
        """
        if key is not None:
            if min_key is not None or max_key is not None:
                raise ValueError("give key, or else min_key and max_key")
            min_key = max_key = key
        selection = Selection(table, partition, min_window, max_window, min_key, max_key, backup, at)
        pin = self._pin(selection)
        try:
            parts = [line["result"] for line in self._nodes.stream("GET", selection.path())]
            store, listed = self._stores.of(pin.granted if pin else parts[0]), parts[0]["table"]
            if pin and listed["id"] != pin.granted["table_id"]:
                raise Error(f"table {table!r} was dropped and made again just now. Ask for the snapshot again")
            return selection.snapshot(listed, [run for part in parts for run in part["runs"]], store, pin)
        except BaseException:
            if pin:
                pin.close()
            raise

    def _pin(self, selection: Selection) -> Lease | None:
        """A backup needs none, and nor does a past state that has no files."""
        if selection.backup:
            return None
        path = table_path(selection.table) + "/pins"
        if not selection.at:
            return Lease(self._nodes, path)
        # The name may be another table's by now, or none's. A listing of next to no cells says which had it.
        narrow = Selection(selection.table, None, 2**63 - 1, None, at=selection.at)
        then = self._nodes.call("GET", narrow.path())["result"]["table"]
        return Lease(self._nodes, f"{path}?id={then['id']}") if int(then["files"]) else None

    def follow(
        self, table: str, *, partition: str | None = None, min_window: int | None = None, max_window: int | None = None
    ) -> Follower:
        """Returns a follower, which gives a snapshot of each new version and fetches only what changed."""
        return Follower(self._nodes, self._stores, Selection(table, partition, min_window, max_window))


def _file(what: str, path: str | os.PathLike[str] | None) -> str | None:
    if path is not None and not isinstance(path, str | os.PathLike):
        # It may be the secret itself, so it is not shown.
        raise TypeError(f"{what} is a {type(path).__name__}, and must name a file")
    return None if path is None else os.fspath(path)


def _policy(policy: Mapping[str, int] | None) -> Message:
    given = {} if policy is None else instance("policy", policy, Mapping, 'a dictionary, such as {"fan_in": 4}')
    return {
        text("a field of policy", field): value
        if isinstance(value, bool)
        else whole_number(field, value, range(1 << 64))
        for field, value in given.items()
    }
