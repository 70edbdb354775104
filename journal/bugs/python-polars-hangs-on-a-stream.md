# polars hung on a stream of a snapshot

**Found** by a model, in a test of the real programs. `pl.DataFrame(reader)` froze the whole process, with the reader of a scanner or of a query in DuckDB. The last release answered.

**Cause.** To [check every read](python-damage-after-the-check.md), pyarrow's threads read through Python, and so needed the GIL. polars keeps it while it waits for a stream.

**Fix.** The checks moved to a second process, the *relay*, which answers pyarrow's own S3 client on loopback. No thread of pyarrow's calls Python, whatever reads the rows. The code that foresaw ranges, and that which stopped reads at exit, are gone.
A file's address at the relay is signed, and a fragment that is pickled takes its checksums to the other process's relay. The relay remembers 128 MiB of those, and checks a file again if it has forgotten it.

**Cost.** A process with pyarrow loaded, which takes about a second to start at the first `dataset()`. Each range crosses loopback, and forked processes share one relay.
On a busy machine, six files of 32 MB took 0.57 s to read against 0.24 to 0.38. 300 small ones took 1.5 s to open against 0.6, and 0.58 s to read against 0.33.
Damage that a scan finds is pyarrow's `OSError`, which lacks the cause if the range has under about 90 bytes. If the relay is killed, scans fail until `dataset()` is called again.
With a filesystem that is written in Python, or in a frozen program, the relay is a thread, and such a reader still hangs. With that filesystem it always did: pyarrow alone hangs in the same way, with no Tamp (`test_polars_reads_a_stream_through_a_filesystem_of_pythons`).

**Tests.** `test_a_reader_that_keeps_the_gil_gets_every_stream`, and the rest of `test_relay.py`.

**Not chosen.** A reader that lets go of the GIL would cover neither DuckDB's streams nor a union's. Reading the store directly would bring back the wrong answers. Local copies would fetch a whole table for a `LIMIT`.

**Wrong guesses.** A relay that is a thread at first hung the exit after a `head(1)`, since pyarrow keeps the GIL while it waits for its last requests. It now fails them first (`test_a_process_whose_relay_is_a_thread_ends_during_a_read`).
pyarrow's errors do not show a header, and show a body only if a zero ends it. A pickled filesystem loses its retries, so the relay gives them back (`test_the_relay_tries_a_busy_store_again`).
