"""Programs that have no glibc, or whose relay is a thread."""

import pyarrow as pa
from test_ranges import run_apart

import tamp


def test_a_fork_exits_without_glibc(client: tamp.Client, table: str) -> None:
    rows = pa.table({"k": [1]})
    client.create_table(table, rows.schema, sort_by=["k"])
    client.append(table, rows)
    read = f"with tamp.Client() as client, client.snapshot('{table}') as snapshot: snapshot.dataset().to_table()"
    assert statuses_of_forks(read) == [7, 0, 1, 1, 0]


def test_a_fork_of_python_3_11_exits_without_glibc() -> None:
    assert statuses_of_forks("vars(sys).pop('monitoring', None); tamp._forks.note_use()") == [7, 0, 1, 1, 0]


def statuses_of_forks(before: str) -> list[int]:
    code = f"""
import ctypes, os, signal, sys, tamp, tamp._exit, types
class Other(ctypes.CDLL):
    def __getattr__(self, name):
        return super().__getattr__(name.replace("on_exit", "absent"))
tamp._exit.ctypes = types.SimpleNamespace(CDLL=Other, c_void_p=ctypes.c_void_p)
{before}
for end in "sys.exit(7)", "raise SystemExit", "sys.exit('why')", "1 / 0", "try: sys.exit(3)\\nexcept SystemExit: pass":
    if not (child := os.fork()):
        signal.alarm(60)
        # This stands for the AWS SDK's destructors, which crash or hang only now and then.
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(9), None)
        sys.stderr = open(os.devnull, "w")
        exec(end)
        break
    print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)
"""
    return list(map(int, run_apart(code).split()))


def test_polars_gets_an_error_if_it_keeps_the_gil_from_the_relay() -> None:
    code = """
import faulthandler, polars, pyarrow, sys, tamp._relay, test_ranges
sys.frozen, tamp._relay._THREADS_PATIENCE_SECONDS = True, 10
with test_ranges.serving() as store:
    scanner = store.open(store.add("k", pyarrow.table({"k": range(1000)}))).scanner()
    faulthandler.dump_traceback_later(100, exit=True)
    try:
        print(polars.DataFrame(scanner.to_reader()).height)
    except polars.exceptions.ComputeError as error:
        print(error)
"""
    told = run_apart(code)
    # The read may be over before polars begins to wait.
    assert "Timeout was reached" in str(told) or int(told) == 1000
