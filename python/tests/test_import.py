"""The command's imports and puts of Parquet files, as the package's readers then see them."""

import io
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import botocore.session
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import tamp

Command = Callable[..., str]


def create(command: Command, table: str) -> None:
    assert "ready" in command("table", "create", table, "--format=parquet", '--format-options={"sort_by":["k"]}')


def upload(client: tamp.Client, table: str, files: dict[str, pa.Table], **options: Any) -> None:
    with client.snapshot(table) as snapshot:
        for name, rows in files.items():
            pq.write_table(rows, f"tamp/lake/{table}/{name}", filesystem=snapshot.filesystem, **options)


def test_a_folder_is_imported_with_all_its_columns(client: tamp.Client, command: Command, table: str) -> None:
    create(command, table)
    old, new = pa.table({"k": [1, 2], "a": ["x", "y"]}), pa.table({"k": [3], "b": [0.5]})
    upload(client, table, {"day=1/0.parquet": old, "day=2/0.parquet": new})
    assert "Imported 2 files" in command("import", "--prefix", f"lake/{table}", "--table", table)
    assert "Imported 0 files" in command("import", "--prefix", f"lake/{table}", "--table", table)
    client.append(table, pa.table({"k": [4]}), partition="day=3")
    with client.snapshot(table) as snapshot:
        assert [file.partition for file in snapshot.files] == ["day=1", "day=2", "day=3"]
        got = snapshot.dataset().to_table().to_pydict()
    assert got == {"k": [1, 2, 3, 4], "a": ["x", "y", None, None], "b": [None, None, 0.5, None], "day": [1, 1, 2, None]}


def test_an_import_refuses_files_that_could_not_be_merged(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    create(command, table)
    upload(client, table, {"0.parquet": pa.table({"k": ["a", "m"], "v": [1, 2]})})
    lines = command("import", "--prefix", f"lake/{table}", "--table", table, "--print").splitlines()
    made = json.loads(lines[2])["files"][0]
    guessed = {key: made[key] for key in ("path", "bytes", "rows")} | {"min_key_text": "a", "max_key_text": "m"}
    (tmp_path / "manifest").write_text(json.dumps({"table": table, "files": [guessed]}))
    assert "outside the range" in command("import", "--dry-run", str(tmp_path / "manifest"))
    upload(client, table, {"1.parquet": pa.table({"k": ["z"], "v": ["text"]})})
    assert "cannot be merged with the other files" in command("import", "--prefix", f"lake/{table}", "--table", table)


def test_a_put_hides_no_column_of_an_unchecked_import(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    create(command, table)
    upload(client, table, {"0.parquet": pa.table({"k": [1], "old": ["x"]})})
    lines = command("import", "--prefix", f"lake/{table}", "--table", table, "--print").splitlines()
    file = {key.removesuffix("_base64"): value for key, value in json.loads(lines[2])["files"][0].items()}
    # Unlike the command, the call declares no column.
    number = client._nodes.call("GET", f"/v1/tables/{table}")["table"]["id"]
    client._nodes.call("POST", f"/v1/tables/{table}/imports", {"id": number, "runs": [{"files": [file]}]})
    pq.write_table(pa.table({"k": [2]}), tmp_path / "new.parquet")
    assert "Committed" in command("put", table, str(tmp_path / "new.parquet"))
    with client.snapshot(table) as snapshot:
        assert snapshot.dataset().to_table().to_pydict() == {"k": [1, 2], "old": ["x", None]}


def test_a_refused_put_fixes_no_columns_type(command: Command, table: str, tmp_path: Path) -> None:
    create(command, table)
    text, number, empty = (str(tmp_path / name) for name in ("text", "number", "empty"))
    pq.write_table(pa.table({"k": [1], "v": ["1"]}), text)
    pq.write_table(pa.table({"k": [2], "v": [1]}), number)
    pq.write_table(pa.table({"k": [1], "v": ["1"]}).slice(0, 0), empty)
    assert "nothing was added" in command("put", table, text, number)
    assert "1 is next" in command("put", table, text, "--producer=p", "--sequence=2")
    assert "Committed 0 rows" in command("put", table, empty, "--producer=p", "--sequence=1")
    assert "Committed 1 row" in command("put", table, number, "--producer=p", "--sequence=2")


def upload_row(command: Command, key: str, value: int, *, whole: bool = False) -> None:
    """The store then keeps only a checksum of the parts' checksums, unless the row is uploaded whole."""
    endpoint, sink = json.loads(command("config", "--json"))["store"]["endpoint"], pa.BufferOutputStream()
    s3 = botocore.session.get_session().create_client("s3", endpoint_url=endpoint, region_name="us-east-1")
    pq.write_table(pa.table({"k": [1], "v": [value]}), sink, compression="none")
    name = {"Bucket": "tamp", "Key": key}
    if whole:
        s3.put_object(**name, Body=sink.getvalue().to_pybytes(), ChecksumAlgorithm="CRC32")
        return
    name["UploadId"] = s3.create_multipart_upload(**name, ChecksumAlgorithm="CRC32")["UploadId"]
    part = s3.upload_part(**name, PartNumber=1, Body=sink.getvalue().to_pybytes(), ChecksumAlgorithm="CRC32")
    parts = [{"PartNumber": 1, "ETag": part["ETag"], "ChecksumCRC32": part["ChecksumCRC32"]}]
    s3.complete_multipart_upload(**name, MultipartUpload={"Parts": parts})


def test_an_import_sums_a_file_that_was_uploaded_in_parts(client: tamp.Client, command: Command, table: str) -> None:
    create(command, table)
    importing = "import", "--prefix", f"lake/{table}", "--table", table
    upload_row(command, f"lake/{table}/0.parquet", 2)
    assert "Imported 1 file" in command(*importing)
    assert "Imported 0 files" in command(*importing)
    upload_row(command, f"lake/{table}/0.parquet", 3)
    with client.snapshot(table) as snapshot, pytest.raises(tamp.Error, match="damaged"):
        snapshot.dataset()
    for reading in ("scan", table), ("verify", "--contents", table):
        assert command(*reading).startswith("failed")
    upload_row(command, f"lake/{table}/0.parquet", 2)
    assert '"v":2' in command("scan", table)


def test_python_compares_a_manifests_file_that_was_uploaded_in_parts(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    create(command, table)
    upload_row(command, f"lake/{table}/0.parquet", 2)
    file = json.loads(command("import", "--prefix", f"lake/{table}", "--table", table, "--print").splitlines()[2])
    del file["files"][0]["checksum"]
    (tmp_path / "manifest").write_text(json.dumps({"table": table, "files": file["files"]}))
    assert "Imported 1 file" in command("import", str(tmp_path / "manifest"))
    with client.snapshot(table) as snapshot:
        assert snapshot.files[0].checksum is None
        assert snapshot.dataset().to_table()["v"].to_pylist() == [2]
        opener = snapshot._store.opener
        assert opener._records
        recorded = opener._records.of(snapshot.files[0].path, snapshot.files[0].bytes)
        assert recorded
        recorded.add(bytes(snapshot.files[0].bytes))
        assert not recorded.agrees()


def test_an_import_that_recorded_no_checksums_can_be_repeated(command: Command, table: str, tmp_path: Path) -> None:
    create(command, table)
    importing = "import", "--prefix", f"lake/{table}", "--table", table
    upload_row(command, f"lake/{table}/0.parquet", 2)
    file = json.loads(command(*importing, "--print").splitlines()[2])["files"][0]
    del file["checksum"]
    (tmp_path / "manifest").write_text(json.dumps({"table": table, "files": [file]}))
    assert "Imported 1 file" in command("import", str(tmp_path / "manifest"))
    upload_row(command, f"lake/{table}/1.parquet", 2)
    assert "Imported 1 file into 1 table; 1 had been" in command(*importing)


@pytest.mark.parametrize("whole_at_first", [False, True])
def test_an_import_can_be_repeated_after_a_copy_with_another_kind_of_checksum(
    command: Command, table: str, whole_at_first: bool
) -> None:
    create(command, table)
    importing = "import", "--prefix", f"lake/{table}", "--table", table
    upload_row(command, f"lake/{table}/0.parquet", 2, whole=whole_at_first)
    assert "Imported 1 file" in command(*importing)
    upload_row(command, f"lake/{table}/0.parquet", 2, whole=not whole_at_first)
    assert "Imported 0 files" in command(*importing)
    if not whole_at_first:
        upload_row(command, f"lake/{table}/0.parquet", 3, whole=True)
        assert "with other details" in command(*importing)


def test_an_import_refuses_int96_times_that_cannot_be_merged(client: tamp.Client, command: Command, table: str) -> None:
    create(command, table)
    with client.snapshot(table) as snapshot:
        for zone in None, "Japan":
            rows, path = (
                pa.table({"k": [1], "at": pa.array([0], pa.timestamp("us", zone))}),
                f"tamp/int96/{zone}.parquet",
            )
            pq.write_table(rows, path, filesystem=snapshot.filesystem, use_deprecated_int96_timestamps=True)
    assert 'cannot be merged with the other files: column "at"' in command(
        "import", "--prefix", "int96", "--table", table
    )


def test_an_export_that_declares_no_marks_is_imported(
    client: tamp.Client, command: Command, table: str, tmp_path: Path
) -> None:
    """The first release declared ordered categories as plain text."""
    create(command, table)
    levels = pa.DictionaryArray.from_arrays(pa.array([0, 1], pa.int8()), ["low", "high"], ordered=True)
    upload(client, table, {"0.parquet": pa.table({"k": [1, 2], "v": levels})})
    printed = command("import", "--prefix", f"lake/{table}", "--table", table, "--print")
    begin, spec, run, end = (json.loads(line) for line in printed.splitlines())
    del begin["folder"]
    run["table"] = spec["spec"]["name"] = f"{table}-first"
    columns = {"k": "INT64", "v": "BYTE_ARRAY/STRING"}
    spec["spec"]["format_options"] = json.dumps({"sort_by": ["k"], "columns": columns})
    (tmp_path / "manifest").write_text("".join(json.dumps(line) + "\n" for line in (begin, spec, run, end)))
    assert "Imported 1 file" in command("import", "--edited", str(tmp_path / "manifest"))
    with client.snapshot(run["table"]) as snapshot:
        assert snapshot.dataset().to_table().to_pydict() == {"k": [1, 2], "v": ["low", "high"]}


@pytest.mark.parametrize("declared", ["categories", "text"])
def test_a_deleted_value_leaves_the_categories_of_a_file_that_cannot_have_its_row(
    client: tamp.Client, command: Command, declared: str
) -> None:
    table, names = f"erased_from_{declared}", ["ann", "mia", "zoe"]
    rows = pa.table({"k": [1, 2, 3], "user": pa.DictionaryArray.from_arrays([0, 1, 2], names)})
    kind = pa.string() if declared == "text" else rows["user"].type
    client.create_table(table, pa.schema({"k": pa.int64(), "user": kind}), sort_by=["k"])
    upload(client, table, {"a/0.parquet": rows[:1], "b/0.parquet": rows[1:]})
    assert "Imported 2 files" in command("import", "--prefix", f"lake/{table}", "--table", table)
    command("resume", table)
    client.delete_rows(table, tamp.column("k") == 2).wait(120)
    with client.snapshot(table) as snapshot:
        stored = [pq.read_table(file.path, filesystem=snapshot.filesystem)["user"].chunk(0) for file in snapshot.files]
    assert [getattr(users, "dictionary", users).to_pylist() for users in stored] == [["ann"], ["zoe"]]
    assert " 1 file" in command("table", "delete-rows", table, "--key=3", "--dry-run")


def stored_bytes(client: tamp.Client, table: str) -> bytes:
    with client.snapshot(table) as snapshot:
        stored = [pq.read_table(file.path, filesystem=snapshot.filesystem) for file in snapshot.files]
    return b"".join(encoded(rows, compression="none") for rows in stored)


def test_a_deleted_value_leaves_the_categories_of_other_cells(
    client: tamp.Client, command: Command, table: str
) -> None:
    rows = pa.table({"k": [1, 1], "user": pa.DictionaryArray.from_arrays([0, 1], ["ann@", "mia@"])})
    client.create_table(table, rows.schema, sort_by=["k"])
    upload(client, table, {"a/0.parquet": rows[:1], "b/0.parquet": rows[1:]})
    assert "Imported 2 files" in command("import", "--prefix", f"lake/{table}", "--table", table)
    command("resume", table)
    assert client.delete_rows(table, tamp.column("k") == 1, partition="b").wait(120).deleted_rows == 1
    stored = stored_bytes(client, table)
    assert (b"ann@" in stored, b"mia@" in stored) == (True, False)


def test_a_deleted_value_leaves_the_categories_of_a_restored_import(
    client: tamp.Client, command: Command, table: str
) -> None:
    rows = pa.table({"k": [1, 2], "user": pa.DictionaryArray.from_arrays([0, 1], ["ann@", "mia@"])})
    client.create_table(table, pa.schema({"k": pa.int64(), "user": pa.string()}), sort_by=["k"])
    upload(client, table, {"a/0.parquet": rows[:1], "b/0.parquet": rows[1:]})
    assert "Imported 2 files" in command("import", "--prefix", f"lake/{table}", "--table", table)
    for step in "backup create", f"table restore {table} --backup=latest --as=swept", "resume swept":
        assert not command(*step.split()).startswith("failed")
    client.delete_rows("swept", tamp.column("k") == 2).wait(120)
    stored = stored_bytes(client, "swept")
    assert (b"ann@" in stored, b"mia@" in stored) == (True, False)


def test_a_deleted_value_leaves_a_dictionary_that_no_arrow_schema_tells_of(
    client: tamp.Client, command: Command, table: str
) -> None:
    rows = pa.table({"k": [1], "user": pa.DictionaryArray.from_arrays([0], ["ann@", "mia@"])})
    create(command, table)
    upload(client, table, {"0.parquet": rows}, store_schema=False, compression="none")
    assert "Imported 1 file" in command("import", "--prefix", f"lake/{table}", "--table", table)
    command("resume", table)
    client.delete_rows(table, tamp.column("user") == "mia@").wait(120)
    with client.snapshot(table) as snapshot, snapshot.filesystem.open_input_file(snapshot.files[0].path) as file:
        assert b"mia@" not in file.read()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ordered categories are part of a column's type")
def test_known_bug_a_deleted_value_stays_among_ordered_categories(client: tamp.Client, table: str) -> None:
    rows = pa.table({"k": [1, 2], "user": pa.DictionaryArray.from_arrays([0, 1], ["ann@", "mia@"], ordered=True)})
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    client.delete_rows(table, tamp.column("k") == 2).wait(120)
    assert b"mia@" not in stored_bytes(client, table)


def test_a_deletion_says_that_ordered_categories_stay_until_they_are_dropped(client: tamp.Client, table: str) -> None:
    rows = pa.table({"k": [1, 2], "user": pa.DictionaryArray.from_arrays([0, 1], ["ann@", "mia@"], ordered=True)})
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    done = client.delete_rows(table, tamp.column("k") == 2).wait(120)
    assert ("ordered categories" in done.kept_by, done.erased_at) == (True, None)
    client.drop_columns(table, ["user"])
    assert "ordered" not in client.delete_rows(table, tamp.column("k") == 2).wait(120).kept_by
    assert b"mia@" not in stored_bytes(client, table)


def test_a_put_refuses_files_that_are_joined_end_to_end(command: Command, table: str, tmp_path: Path) -> None:
    create(command, table)
    for k in range(2):
        pq.write_table(pa.table({"k": [k], "v": ["PAR1PAR" + "12"[k]]}), tmp_path / str(k), compression="none")
    for name, between in ("1", b""), ("0", b"\n"):
        (tmp_path / "both").write_bytes(between.join(2 * [(tmp_path / name).read_bytes()]))
        assert "joined end to end" in command("put", table, str(tmp_path / "both"))
    assert "Committed" in command("put", table, str(tmp_path / "0"))


def encoded(rows: pa.Table, **options: Any) -> bytes:
    pq.write_table(rows, file := io.BytesIO(), **options)
    return file.getvalue()


@pytest.mark.parametrize(("groups", "has_index"), [(2, False), (2, True), (20, False)])
def test_a_put_refuses_joined_files_whose_last_is_shorter(
    command: Command, table: str, tmp_path: Path, groups: int, has_index: bool
) -> None:
    create(command, table)
    rows = pa.table({"k": range(groups), "v": [b"PAR1" * 2**18] * groups})
    options = {"row_group_size": 1, "compression": "none", "write_page_index": has_index}
    (tmp_path / "both").write_bytes(encoded(rows, **options) + encoded(rows[:1], **options))
    assert "joined end to end" in command("put", table, str(tmp_path / "both"))


def test_a_put_takes_a_sound_file_with_other_footers_in_it(command: Command, table: str, tmp_path: Path) -> None:
    create(command, table)
    inner = encoded(pa.table({"k": [1], "v": [b""]}))
    footer = inner[-8 - int.from_bytes(inner[-8:-4], "little") :]
    as_a_value = encoded(pa.table({"k": [1], "v": [inner * 3]}), compression="zstd", write_page_index=True)
    for data in as_a_value, inner + footer * 3, inner.removesuffix(footer) + inner + footer:
        (tmp_path / "sound").write_bytes(data)
        assert "Committed" in command("put", table, str(tmp_path / "sound"))
