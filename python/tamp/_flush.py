"""Appends to many tables, with one call for all the leases and one for all the commits."""

import contextlib
import threading
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import KW_ONLY, dataclass, replace
from typing import TypeVar
from urllib.parse import urlencode

import pyarrow as pa

from ._arguments import instance, name, offset_pair, text, whole_number
from ._batches import ask_once, batch, refused
from ._cells import Partitions, Windows, checked_cell
from ._errors import (
    BadDataError,
    ConflictError,
    Error,
    LateRowsError,
    NoVerdictError,
    RefusedError,
    SequenceUsedError,
    WrongOffsetError,
)
from ._lease import Grant
from ._nodes import Message, Nodes, table_path
from ._pool import REQUESTS_AT_ONCE, Pool
from ._replacing import Replacement
from ._rows import as_table, detached
from ._sources import check_in_order

# A table takes no rows from a writer that lacks what it needs.
_CAPABILITIES = ["parquet+cells", "parquet+engines"]
_MAX_LEASES = 3
# A commit that adds columns is also late whenever another writer has added others first, so it has this many more tries.
_MAX_RACES = 100
# A larger flush takes several rounds, so that no request nears the node's limit on size.
_APPENDS_PER_ROUND = 1000
_RELEASE_TIMEOUT = 2.0
_LATE = ("CLOSURE_EXPIRED", "CLOSURE_DOWNSAMPLED")

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Append:
    """One part of a flush. The fields are the arguments of Client.append."""

    table: str
    rows: pa.Table
    _: KW_ONLY
    producer: str = ""
    sequence: int = 0
    offsets: tuple[int, int] | None = None
    read_from: int | None = None
    partition: "Partitions | None" = None
    window: "Windows | None" = None
    # Set by Client.replace: the cells that the rows take the place of.
    _replaces: Replacement | None = None

    def __post_init__(self) -> None:
        if self.offsets is not None:
            if not self.producer or self.sequence:
                raise ValueError("offsets go with a producer, in place of a sequence")
        elif self.read_from is not None:
            raise ValueError("read_from goes with offsets")
        elif bool(self.producer) != bool(self.sequence):
            raise ValueError("give a producer and a sequence from 1 together, or a producer and offsets")

    def _describe(self) -> str:
        step = "the stretch from offset {} to {}".format(*self.offsets) if self.offsets else f"sequence {self.sequence}"
        return f"{step} of {self.producer!r}"


@dataclass(frozen=True)
class Appended:
    """version is the first that has the rows. It is None for a duplicate: these rows were added before.

    An append with offsets leaves out the rows whose windows have expired, and expired_rows counts those.
    """

    version: int | None
    expired_rows: int = 0

    @property
    def duplicate(self) -> bool:
        return self.version is None


class FlushError(Error):
    """Some parts of a flush failed. outcomes has an Appended or an Error for each part, in order."""

    def __init__(self, outcomes: Sequence[Appended | Error]) -> None:
        super().__init__(outcomes)
        self.outcomes = list(outcomes)

    def __str__(self) -> str:
        failed = [(i, outcome) for i, outcome in enumerate(self.outcomes) if isinstance(outcome, Error)]
        return f"{len(failed)} of {len(self.outcomes)} appends failed. The first is part {failed[0][0]}: {failed[0][1]}"


# Uploads an append's rows under a lease, and returns the runs to commit.
Writer = Callable[[Grant, Append], list[Message]]
# Uploads the small files that the writer has kept for some leases. It returns the errors of those that must not commit.
Packer = Callable[[Sequence[Grant]], dict[Grant, Error]]


@dataclass
class _Part:
    append: Append
    outcome: Appended | Error | None = None
    leases: int = 0
    # How many of those had commits with new columns.
    races: int = 0
    # The table did not take its packed files, so each must be an object of its own.
    packs_refused: bool = False
    # The rows that its present lease's commit leaves out.
    expired_rows: int = 0


def flush(nodes: Nodes, write: Writer, pack: Packer, appends: Iterable[Append]) -> list[Appended | Error]:
    """Goes in rounds. A part that is throttled, out of reach or loses its lease waits for the next, and holds up no other."""
    # Each is read before the next is made, which may end its stream.
    checked = map(_checked, appends)
    parts = list(checked if isinstance(appends, list | tuple) else map(_detached, checked))
    numbered = [(p.append.table, p.append.producer) for p in parts if p.outcome is None and p.append.producer]
    if len(set(numbered)) < len(numbered):
        raise ValueError("a flush commits in any order, so give each producer one append for each table")
    patient_until = time.monotonic() + nodes.timeout
    while pending := [part for part in parts if part.outcome is None]:
        pause = 0.0
        for start in range(0, len(pending), _APPENDS_PER_ROUND):
            leased, wait = _begin(nodes, pending[start : start + _APPENDS_PER_ROUND], patient_until)
            pause = max(pause, wait)
            if leased:
                with _holding(nodes, {lease for _, lease in leased}) as held:
                    _commit(nodes, _upload(write, pack, leased), held)
                for part, _ in leased:
                    _doubt_a_misfit(nodes, part)
        time.sleep(pause)
    for part in parts:
        if isinstance(part.outcome, Appended) and part.expired_rows:
            where = f"{part.append._describe()} in table {part.append.table!r}"
            warnings.warn(f"{where} left out {part.expired_rows} rows whose windows have expired", stacklevel=3)
    return [part.outcome for part in parts if part.outcome]


def _checked(append: Append) -> _Part:
    """The parts share requests, so one that a node could not parse would take the others with it."""
    instance("a part of the flush", append, Append, "a tamp.Append")
    try:
        check_in_order(append.rows, partition=append.partition, window=append.window)
        partition, window = checked_cell(append.partition, append.window)
        offsets = None if append.offsets is None else offset_pair(append.offsets)
        read_from = append.read_from
        if offsets and read_from is not None:
            read_from = whole_number("read_from", read_from, range(offsets[1] + 1))
        return _Part(
            replace(
                append,
                table=name("the table's name", append.table),
                producer=text("the producer", append.producer),
                sequence=whole_number("the sequence", append.sequence, range(1 << 64)),
                offsets=offsets,
                read_from=read_from,
                partition=partition,
                window=window,
                rows=as_table(append.rows),
            )
        )
    except BadDataError as error:
        return _Part(append, error)
    except (TypeError, ValueError) as error:
        return _Part(append, BadDataError(error))


def _detached(part: _Part) -> _Part:
    """Whatever makes the next part may refill this one's memory."""
    if part.outcome:
        return part
    try:
        rows, partition, window = map(detached, (part.append.rows, part.append.partition, part.append.window))
    except BadDataError as error:
        return _Part(part.append, error)
    return _Part(replace(part.append, rows=rows, partition=partition, window=window))


def _begin(nodes: Nodes, parts: Sequence[_Part], patient_until: float) -> tuple[list[tuple[_Part, Grant]], float]:
    """Returns the parts that got a lease, and how long the throttled ones should wait."""
    requests = [{"table": part.append.table, "capabilities": _CAPABILITIES} for part in parts]
    try:
        answers = ask_once(nodes, "begin_ingest", requests)["answers"]
    except Error as error:
        for part in parts:
            part.outcome = Error(f"nothing was added: {error}") if isinstance(error, NoVerdictError) else error
        return [], 0
    leased, wait = [], 0.0
    for part, answer in zip(parts, answers, strict=True):
        if answer.get("lease"):
            part.leases += 1
            leased.append((part, Grant(answer["lease"])))
        elif not (refusal := answer.get("refusal")):
            continue  # Its shard is out of this node's reach.
        elif refusal["code"] == "REFUSAL_CODE_THROTTLED" and time.monotonic() < patient_until:
            wait = max(wait, int(refusal["retry_after_ms"]) / 1000)
        else:
            part.outcome = refused(refusal)
    return leased, wait


@contextlib.contextmanager
def _holding(nodes: Nodes, held: set[Grant]) -> Iterator[set[Grant]]:
    """Renews the leases together. Those that are still in the set at the end are released."""
    leases = list(held)
    duration = min(int(lease.granted["duration_ms"]) for lease in leases) / 1000
    over = threading.Event()

    def renew() -> None:
        wait = duration / 3
        while not over.wait(wait):
            requests = [{"token": lease.granted["token"], "progress": progress()} for lease in leases]
            try:
                batch(nodes, "renew", requests, duration)
                wait = duration / 3
            except Error:
                wait = duration / 30

    def progress() -> int:
        """A part that waits for its turn to upload is not stuck while others move."""
        return sum(lease.progress for lease in leases)

    threading.Thread(target=renew, name="tamp-lease", daemon=True).start()
    try:
        yield held
    finally:
        over.set()
        if held:
            with contextlib.suppress(Error):
                batch(nodes, "release", [{"token": lease.granted["token"]} for lease in held], _RELEASE_TIMEOUT)


def _upload(
    write: Writer, pack: Packer, leased: Sequence[tuple[_Part, Grant]]
) -> list[tuple[_Part, Grant, list[Message]]]:
    def upload(pair: tuple[_Part, Grant]) -> tuple[_Part, Grant, list[Message]]:
        part, lease = pair
        part.expired_rows = 0
        runs, lease.may_pack = [], not part.packs_refused and not part.append._replaces
        try:
            runs = write(lease, part.append)
            # A producer's empty batch uses up its number, so that the next can follow.
            if not runs and not part.append.producer and not part.append._replaces:
                part.outcome = BadDataError("there are no rows to append")
        except Error as error:
            part.outcome = error
        except Exception as error:  # noqa: BLE001
            part.outcome = Error(f"nothing was added: {error!r}")
            part.outcome.__cause__ = error
        return part, lease, runs

    written = [(part, lease, runs) for part, lease, runs in in_parallel(upload, leased) if part.outcome is None]
    failures = pack([lease for _, lease, _ in written])
    for part, lease, _ in written:
        part.outcome = failures.get(lease)
    return [(part, lease, runs) for part, lease, runs in written if part.outcome is None]


def _doubt_a_misfit(nodes: Nodes, part: _Part) -> None:
    """Rows that no longer fit the table, as after a column was dropped, may be the replay of some that did."""
    append, misfit = part.append, part.outcome
    if isinstance(misfit, BadDataError) and append.producer:
        with contextlib.suppress(Error):
            end = append.offsets[1] if append.offsets else append.sequence
            if end <= last_sequence(nodes, append.table, append.producer):
                part.outcome = SequenceUsedError(
                    f"{append._describe()} was committed before, and Tamp cannot tell "
                    f"whether with these rows, which do not fit the table now: {misfit}"
                )


def last_sequence(nodes: Nodes, table: str, producer: str) -> int:
    return int(nodes.call("GET", f"{table_path(table)}?{urlencode({'producer': producer})}")["sequence"])


def in_parallel(upload: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
    """After an error it starts no more."""
    if len(items) == 1:
        return [upload(items[0])]
    with Pool(REQUESTS_AT_ONCE, "tamp-upload") as pool:
        return list(pool.map(upload, items))


def _offsets_message(first: int, last: int, read_from: int | None) -> Message:
    return {"from": first, "to": last} | ({} if read_from is None else {"read_from": read_from})


def _commit(nodes: Nodes, written: Sequence[tuple[_Part, Grant, list[Message]]], held: set[Grant]) -> None:
    if not written:
        return
    requests = [
        {"token": lease.granted["token"], "runs": runs, "producer": p.append.producer, "sequence": p.append.sequence}
        | ({"offsets": _offsets_message(*p.append.offsets, p.append.read_from)} if p.append.offsets else {})
        | ({"replace": p.append._replaces.message()} if p.append._replaces else {})
        | ({"declare": [lease.declaration]} if lease.declaration else {})
        for p, lease, runs in written
    ]
    shortened = []
    for (part, lease, runs), answer in zip(written, batch(nodes, "commit", requests), strict=True):
        if (rest := _without_expired(part, runs, answer)) is not None:
            shortened.append((part, lease, rest))
            continue
        if lease.declaration and part.races < _MAX_RACES:
            part.races += 1
        part.outcome = _outcome(part, answer)
        if isinstance(answer, Error) or answer["verdict"].get("packs_refused"):
            continue
        if not isinstance(part.outcome, RefusedError | ConflictError | WrongOffsetError):
            held.discard(lease)
    # An invalid result leaves its lease open. The cutoff may move again, but each turn has fewer runs.
    _commit(nodes, shortened, held)


def _without_expired(part: _Part, runs: list[Message], answer: Message | Error) -> list[Message] | None:
    """Returns the runs to commit in place of some that had expired rows, or None.

    A writer cannot take a record out of its log, so one such row would otherwise stop its table for good.
    """
    closed = [] if isinstance(answer, Error) else answer["verdict"].get("closed_runs", [])
    if not part.append.offsets or part.append._replaces or {c["closure"] for c in closed} != {"CLOSURE_EXPIRED"}:
        return None
    expired = {c["index"] for c in closed}
    part.expired_rows += sum(int(file["rows"]) for i in expired for file in runs[i]["files"])
    return [run for i, run in enumerate(runs) if i not in expired]


def _outcome(part: _Part, answer: Message | Error) -> Appended | Error | None:
    """Returns None if the part should try again."""
    if isinstance(answer, Error):
        return _no_verdict(str(answer), part) if isinstance(answer, NoVerdictError) else answer
    verdict = answer["verdict"]
    match verdict["kind"].removeprefix("VERDICT_KIND_"):
        case "COMMITTED" | "ALREADY_COMMITTED":
            return Appended(int(verdict["version"]), part.expired_rows)
        case "DUPLICATE":
            return Appended(None, part.expired_rows)
        case "SEQUENCE_USED":
            return SequenceUsedError(f"{part.append._describe()}: {verdict['reason']}")
        case "LATE" if part.leases - part.races < _MAX_LEASES:
            return None  # That lease can never commit, so another cannot double the rows.
        case "LATE":
            return Error(
                f'nothing was added: {part.leases} leases in a row ended before their commit. See "tamp status"'
            )
        case "CONFLICT" if verdict.get("wrong_offset"):
            return WrongOffsetError(f"nothing was added: {verdict['reason']}", bool(verdict.get("read_again")))
        case "CONFLICT":
            return ConflictError(f"nothing was changed: {verdict['reason']}")
        case "INVALID" if verdict.get("packs_refused") and not part.packs_refused:
            part.packs_refused = True
            return None  # That result can never commit, so another cannot double the rows.
        case "INVALID" if (closed := verdict.get("closed_runs")) and all(c["closure"] in _LATE for c in closed):
            cutoff = max(int(c["cutoff"]) for c in closed)
            return LateRowsError("INVALID", f"nothing was added: {verdict['reason']}", cutoff)
        case "INVALID":
            return RefusedError("INVALID", f"nothing was added: {verdict['reason']}")
        case _:
            return _no_verdict("the cluster no longer remembers the lease", part)


def _no_verdict(cause: str, part: _Part) -> NoVerdictError:
    step = "Repeat the append"
    if not part.append.producer:
        step = "Look for them before you repeat it; with a producer, a repeat is safe"
    return NoVerdictError(f"the rows may or may not have been added: {cause}. {step}")
