# Python's relay did not start, and polars hung (partly open)

**Found** by a model, in a test of the real programs. The package was installed beside a backport that has a standard module's name, as enum34 does. `pl.DataFrame(reader)` froze the process.

**Cause.** The relay's search path began with the package's folder, which is site-packages, so it died on an import. The package then used a thread, [which needs the GIL](python-polars-hangs-on-a-stream.md). It also did in every program that embeds Python.

**Fix.** The relay searches in the program's order. A program that embeds Python starts it with that installation's own interpreter.

**Cost.** None.

**Tests.** `test_the_relay_is_a_process_though_site_packages_has_a_standard_modules_name`, `test_the_relay_is_a_process_in_a_program_that_embeds_python`. The second only changes `sys.executable`.

**Still open.** A frozen program has no interpreter to start, and a filesystem that is written in Python has state that a copy would lose. The last release worked in the first case. It gave pyarrow such a filesystem directly, which hangs too.

**Tried, and undone.** A stand-in for the scanner, whose stream lets go of the GIL. `write_dataset` refused it, and pyarrow makes no scanner of a subclass.
A request to a relay that is a thread now fails after five minutes, not an hour (`test_polars_gets_an_error_if_it_keeps_the_gil_from_the_relay`). Less would fail reads that wait out a throttling store.
