"""A fork gets none of the locks that its parent's other threads hold."""

import contextlib
import multiprocessing
import os
import sys
import threading
from collections.abc import Callable
from importlib.abc import MetaPathFinder
from typing import Any

import pyarrow as pa
import pytest
from test_ranges import run_apart, serving
from test_values import create

import tamp
from tamp._recorded import Records


def exit_code_of_fork(child: Callable[[], object], after: Callable[[], None] = lambda: None) -> int | None:
    (process := multiprocessing.get_context("fork").Process(target=child)).start()
    after()
    process.join(60)
    code = process.exitcode
    process.kill()
    return code


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
@pytest.mark.parametrize("held", ["client", "pin"])
def test_a_fork_uses_a_client_whose_lock_is_held(client: tamp.Client, table: str, held: str) -> None:
    name = table.replace("[", "_").rstrip("]")
    create(client, name)
    client.append(name, pa.table({"k": [1]}))
    with client.snapshot(name) as snapshot:
        (event,) = (value for value in vars(snapshot._hold).values() if isinstance(value, threading.Event))

        def child() -> None:
            snapshot.close()
            client.snapshot(name).close()
            client.close()

        with contextlib.ExitStack() as holding:
            holding.enter_context(client._nodes._lock if held == "client" else vars(event)["_cond"])
            assert exit_code_of_fork(child, holding.close) == 0


def fork_while_botocore_loads() -> None:
    loading, forked, parent = threading.Event(), threading.Event(), os.getpid()

    class Slow(MetaPathFinder):
        def find_spec(self, name: str, *_: Any) -> None:
            if name == "botocore.session" and os.getpid() == parent:
                loading.set()
                forked.wait(1)

    sys.meta_path.insert(0, Slow())
    with serving() as store:
        file = store.add("k", pa.table({"k": [1]}))
        records = Records(store.filesystem.__reduce__()[1][0], {})
        (asking := threading.Thread(target=records.of, args=(file.path, file.bytes))).start()
        loading.wait()
        print(exit_code_of_fork(lambda: records.of(file.path, file.bytes), forked.set))
        asking.join()


def test_a_process_that_is_forked_while_botocore_loads_asks_for_a_checksum() -> None:
    assert run_apart("import test_locks; test_locks.fork_while_botocore_loads()") == "0\n"
