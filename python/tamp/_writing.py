"""Writes an append's rows to the store, in its table's schema."""

import base64
from collections import ChainMap
from collections.abc import Sequence
from dataclasses import replace
from urllib.parse import urlencode

import pyarrow as pa

from ._cells import by_cell, tied
from ._describing import described
from ._errors import BadDataError, Error, RefusedError
from ._flush import Append, in_parallel
from ._lease import Grant
from ._marks import has_marks, with_marks
from ._nodes import Message, Nodes, table_path
from ._options import Options
from ._packing import Kept, in_packs, may_wait, upload
from ._run import Part, SortedRows
from ._schemas import Fit, Schemas
from ._store import Stores, checksum


class Writer:
    """Threads may share it."""

    def __init__(self, nodes: Nodes, stores: Stores, schemas: Schemas, store_in_doubt: bool) -> None:
        self._nodes, self._stores, self._schemas, self._store_in_doubt = nodes, stores, schemas, store_in_doubt

    def write(self, lease: Grant, spec: Message, append: Append) -> list[Message]:
        """Uploads one run for each cell that has rows."""
        if append._replaces:
            append._replaces.check_uncut(append.rows.schema)
        if has_marks(append.rows.schema):
            append = replace(append, rows=with_marks(append.rows, Options.of_table(spec), self._schemas.whole(spec)))
        schema = described(append.rows)
        fit = self._schemas.judge(spec, schema)
        if fit.is_due:
            fit, lease.declaration = self._schemas.for_commit(spec, lease.granted["table_id"], schema)
        runs = self._runs(lease, append, fit, "")
        if not fit.is_due or lease.declaration:
            return runs
        # Until an upgrade to level 5 is finished, columns are declared apart from the commit, and as late as can be.
        try:
            declared = self._schemas.declare(spec, lease.granted["table_id"], schema)
        except RefusedError as refusal:
            if refusal.code != "CONFLICT":
                raise
            return runs  # The lease's table was dropped, so its commit will be late.
        if declared.gives_the_files_of(fit):
            return runs
        lease.kept.clear()
        return self._runs(lease, append, declared, "again-")

    def _runs(self, lease: Grant, append: Append, fit: Fit, prefix: str) -> list[Message]:
        target_bytes = int(fit.spec["policy"]["target_file_bytes"])

        def write_run(numbered: tuple[int, tuple[str, int, pa.Table]]) -> Message:
            number, (partition, window, cell) = numbered
            ordered = SortedRows(cell, fit)
            if append._replaces:
                append._replaces.note(partition, window, ordered.keys)
            parts = enumerate(ordered.parts(target_bytes))
            files = [self._upload(lease, f"{prefix}{number}-{i}.parquet", part) for i, part in parts]
            return {"partition": partition, "window": window, "files": files}

        try:
            cells = by_cell(append.rows, *tied(append.rows, fit, append.partition, append.window))
            return in_parallel(write_run, list(enumerate(cells)))
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError, pa.ArrowCapacityError) as error:
            raise BadDataError(f"the rows cannot be sorted and written as Parquet: {error}") from error

    def _upload(self, lease: Grant, file_name: str, part: Part) -> Message:
        message = {
            "bytes": len(part.data),
            "rows": part.rows,
            "min_key": base64.b64encode(part.min_key).decode(),
            "max_key": base64.b64encode(part.max_key).decode(),
            "checksum": checksum(part.data),
            "tombstones": 0,
            "bounds": base64.b64encode(part.bounds).decode(),
        }
        file = Kept(lease, file_name, part.data, message)
        if lease.may_pack and may_wait(lease, part.data):
            lease.kept.append(file)
            lease.progress += 1
        else:
            self._store([file])
        return message

    def upload_kept(self, leases: Sequence[Grant]) -> dict[Grant, Error]:
        """Returns the errors of the leases that had a file in a pack which could not be uploaded."""

        def store(pack: list[Kept]) -> dict[Grant, Error]:
            try:
                self._store(pack)
            except Error as error:
                return {file.lease: error for file in pack}
            return {}

        packs = list(in_packs([file for lease in leases for file in lease.kept]))
        return dict(ChainMap(*in_parallel(store, packs))) if packs else {}

    def _store(self, files: list[Kept]) -> None:
        lease = files[0].lease
        upload(self._stores.of(lease.granted), files)
        if self._store_in_doubt and lease.granted.get("store_moved"):
            self._confirm_store(lease, files[0].message["path"])
        lease.progress += 1

    def _confirm_store(self, lease: Grant, uploaded: str) -> None:
        """A filesystem that was given may lead to where the store once was. One upload that the cluster finds settles it."""
        query = table_path(lease.granted["table"]["name"]) + "/object?" + urlencode({"path": uploaded})
        if not self._nodes.call("GET", query)["found"]:
            raise Error(
                f"nothing was added: the store has moved to {lease.granted['store']['endpoint']}, which lacks the "
                "upload. Make a new Client, with a filesystem for that store"
            )
        self._store_in_doubt = False
