# A range of keys cost the square of a file's row groups

**Found** by a model, in a test of the real programs. 1,000 row groups took 42 s of CPU, against 3.6 s in the last release.

**Cause.** Each row group is a fragment, and each made a plan of the whole file to fetch ahead.

**Fix.** With [the relay](python-polars-hangs-on-a-stream.md), pyarrow fetches ranges at once by itself, and there is no plan. The same read takes 5 to 7 s on a busy machine.

**Cost.** The relay's.

**Test.** None counts this work, since its code is gone. `test_the_columns_of_a_sealed_file_are_fetched_at_once` shows that the plan is not missed.
