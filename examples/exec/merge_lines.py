#!/usr/bin/env python3
"""A Tamp merger for files of sorted text lines. It needs only the standard library.

A row is "KEY<tab>VALUE" and a newline. A row with a key alone deletes that key.
Rows are in byte order of their keys. format/exec/README.md describes the job and the result.
"""

import base64
import hashlib
import heapq
import itertools
import json
import sys
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import NamedTuple, NotRequired, TypedDict


class Input(TypedDict):
    path: str
    rows: int
    shared: NotRequired[bool]


class Run(TypedDict):
    files: list[Input]


class Job(TypedDict):
    protocol: int
    merge_rule: str
    may_drop_tombstones: bool
    target_file_bytes: int
    runs: list[Run]
    output_dir: str
    transform: NotRequired[str]
    from_key: NotRequired[str]
    before_key: NotRequired[str]
    cut_keys: NotRequired[list[str]]
    divide_into: NotRequired[int]


class Output(TypedDict):
    name: str
    rows: int
    min_key: str
    max_key: str
    digest: str


class Share(TypedDict):
    path: str
    rows: int
    digest: str


class Row(NamedTuple):
    key: bytes
    line: bytes


@dataclass
class Drops:
    overwritten: int = 0
    tombstones: int = 0
    folded: int = 0
    digest: int = 0


@dataclass
class BadInput(Exception):
    path: str
    reason: str


def add_hash(digest: int, row: Row) -> int:
    """A digest is the sum of its rows' hashes. The table's writer must hash the same way."""
    return (digest + int.from_bytes(hashlib.sha256(row.line).digest()[:8], "big")) % 2**64


def read_file(file: Input) -> Iterator[Row]:
    rows, last = 0, b""
    with open(file["path"], "rb") as lines:
        for rows, line in enumerate(lines, 1):
            key = line[:-1].partition(b"\t")[0]
            if not line.endswith(b"\n") or key < last:
                raise BadInput(file["path"], f"line {rows} is cut short or out of order")
            last = key
            yield Row(key, line)
    if rows != file["rows"]:
        raise BadInput(file["path"], f"it has {rows} rows, not {file['rows']}")


def read_run(job: Job, run: Run, shares: list[Share]) -> Iterator[Row]:
    """Yields the rows within the job's slice, and counts those that come from each shared file."""
    start = base64.b64decode(job.get("from_key", ""))
    end = base64.b64decode(job["before_key"]) if "before_key" in job else None
    for file in run["files"]:
        count, digest = 0, 0
        for row in read_file(file):
            if start <= row.key and (end is None or row.key < end):
                count, digest = count + 1, add_hash(digest, row)
                yield row
        if file.get("shared"):
            shares.append({"path": file["path"], "rows": count, "digest": str(digest)})


def read_all(job: Job, shares: list[Share]) -> Iterator[Row]:
    # Runs come oldest first and heapq.merge is stable, so equal keys come in order of arrival.
    return heapq.merge(*(read_run(job, run, shares) for run in job["runs"]), key=lambda row: row.key)


def divide(job: Job) -> Iterator[str]:
    """Yields the keys that divide the rows into parts of about equal bytes."""
    total = sum(len(row.line) for row in read_all(job, []))
    passed, parts = 0, 1
    for key, rows in itertools.groupby(read_all(job, []), key=lambda row: row.key):
        if passed * job["divide_into"] >= total * parts:
            parts += 1
            yield base64.b64encode(key).decode()
        passed += sum(len(row.line) for row in rows)


def merge(job: Job, rows: Iterable[Row], drops: Drops) -> Iterator[Row]:
    """Yields the rows to keep, and counts each of the others as it is dropped."""
    if job["merge_rule"] == "append_only":
        yield from rows
        return
    for _, versions in itertools.groupby(rows, key=lambda row: row.key):
        *hidden, newest = versions
        for row in hidden:
            drops.overwritten += 1
            drops.digest = add_hash(drops.digest, row)
        if b"\t" not in newest.line and job["may_drop_tombstones"]:
            drops.tombstones += 1
            drops.digest = add_hash(drops.digest, newest)
        else:
            yield newest


def thin(rows: Iterable[Row], length: int, drops: Drops) -> Iterator[Row]:
    """Downsamples: of the rows whose keys start with the same so many bytes, it keeps the last."""
    for _, alike in itertools.groupby(rows, key=lambda row: row.key[:length]):
        *earlier, last = alike
        for row in earlier:
            drops.folded += 1
            drops.digest = add_hash(drops.digest, row)
        yield last


def write(rows: Iterable[Row], folder: Path, target_bytes: int, cuts: list[bytes]) -> Iterator[Output]:
    """Starts a new file at each cut key and at the target size, but never between equal keys."""
    rows = iter(rows)
    row = next(rows, None)
    number = 0
    while row is not None:
        name, first, last, count, digest = f"{number}.txt", row.key, row.key, 0, 0
        cut = next((key for key in cuts if key > first), None)
        with open(folder / name, "wb") as out:
            while row is not None and (out.tell() < target_bytes or row.key == last) and (cut is None or row.key < cut):
                out.write(row.line)
                last, count, digest = row.key, count + 1, add_hash(digest, row)
                row = next(rows, None)
        number += 1
        yield {
            "name": name,
            "rows": count,
            "min_key": base64.b64encode(first).decode(),
            "max_key": base64.b64encode(last).decode(),
            "digest": str(digest),
        }


def result_of(job: Job) -> dict[str, object]:
    if "divide_into" in job:
        return {"dividing_keys": list(divide(job))}
    drops = Drops()
    shares: list[Share] = []
    rows = merge(job, read_all(job, shares), drops)
    if "transform" in job:
        rows = thin(rows, int(job["transform"]), drops)
    cuts = [base64.b64decode(key) for key in job.get("cut_keys", [])]
    files = list(write(rows, Path(job["output_dir"]), job["target_file_bytes"], cuts))
    return {"files": files, "drops": asdict(drops) | {"digest": str(drops.digest)}, "shares": shares}


def main() -> None:
    job: Job = json.load(sys.stdin.buffer)
    if job["protocol"] != 1:
        sys.exit(f"this merger reads protocol 1, and the job has {job['protocol']}")
    try:
        json.dump(result_of(job), sys.stdout)
    except BadInput as bad:
        json.dump({"bad_input": {"path": bad.path, "reason": bad.reason}}, sys.stdout)


if __name__ == "__main__":
    main()
