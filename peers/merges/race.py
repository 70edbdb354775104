#!/usr/bin/env python3
"""Times merges of ten Parquet files by Tamp and by other engines, in turn, in CPU seconds on one core."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from engines import ENGINES
from shapes import KEY, ORDERS, ROWS, make_inputs, write


def run_engine(name: str, inputs: Path, out: Path) -> float:
    """Runs it on one core, since it sizes its pools of threads to the cores that it has."""
    out.mkdir()
    core = max(os.sched_getaffinity(0))
    program = Path(__file__).with_name("engines.py")
    command = [sys.executable, str(program), name, str(out / "0.parquet"), *sorted(map(str, inputs.iterdir()))]
    return float(subprocess.check_output(command, preexec_fn=lambda: os.sched_setaffinity(0, {core})))


def run_tamp(args: argparse.Namespace, inputs: Path, out: Path) -> dict[str, float]:
    """Times a real worker, with its requests to a store and its checks."""
    kept = out.with_name("kept")
    flags = ["--inputs", str(inputs), "--sort-by", ",".join(KEY), "--keep", str(kept), "--json"]
    if args.distant:
        flags += ["--store", "distant", "--backlog", str(args.distant)]
    run = subprocess.run([args.lab, "bench", "merge", *flags], capture_output=True, text=True, check=False)
    if run.returncode != 0:
        sys.exit(run.stderr)
    (kept / "out").rename(out)
    shutil.rmtree(kept)
    report = json.loads(run.stdout)
    fields = {"tamp": "worker_cpu_s", "tamp-first": "first_job_cpu_s", "tamp-elapsed": "backlog_s_per_job"}
    return {name: report[field] for name, field in fields.items() if field in report}


def race(folder: Path, shape: str, order: str, args: argparse.Namespace) -> None:
    inputs, out = folder / "in", folder / "out"
    expected = make_inputs(inputs, shape, order, args.seed, args.scale)
    write(expected, folder / "plain.parquet")
    seconds: dict[str, list[float]] = {}
    sizes = {}
    for _ in range(args.rounds):
        for name in [*args.engines, "tamp"]:
            took = run_tamp(args, inputs, out) if name == "tamp" else {name: run_engine(name, inputs, out)}
            files = sorted(out.iterdir())
            if not pa.concat_tables(pq.read_table(file).cast(expected.schema) for file in files).equals(expected):
                sys.exit(f"{name} wrote other rows than were expected")
            for line, run in took.items():
                seconds.setdefault(line, []).append(run)
                sizes[line] = sum(map(os.path.getsize, files)) / os.path.getsize(folder / "plain.parquet")
            shutil.rmtree(out)
    median = {name: statistics.median(runs) for name, runs in seconds.items()}
    best = min((median[name] for name in args.engines), default=median["tamp"])
    megabytes = sum(map(os.path.getsize, inputs.iterdir())) / 1e6
    print(f"{shape}, {order}: {expected.num_rows:,} rows, {megabytes:.0f} MB")
    for name, runs in seconds.items():
        times = " / ".join(f"{run:.2f}" for run in runs)
        print(f"  {name:12} speed {best / median[name]:.2f}  size {sizes[name]:.2f}  {times} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=list(ROWS), default=list(ROWS))
    parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS)
    parser.add_argument("--engines", nargs="*", choices=list(ENGINES), default=list(ENGINES))
    parser.add_argument("--lab", default="tamp-lab", help="the program built from cmd/tamp-lab")
    parser.add_argument("--distant", type=int, metavar="JOBS", help="use the distant store, and add a backlog")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    for shape in args.shapes:
        for order in args.orders:
            with tempfile.TemporaryDirectory() as folder:
                race(Path(folder), shape, order, args)


if __name__ == "__main__":
    main()
