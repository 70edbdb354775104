# Python's relay read with other keys than its program, and kept old connections

**Found** by a model, in tests of the real programs. An open dataset went on with keys that had been renewed in `os.environ`. A client that was made under one `AWS_PROFILE` was read under a later one.
And each renewal left sockets open, so that the 85th failed, or the 38th with a new filesystem each time.

**Cause.** The relay took all of the program's AWS variables whenever a file was opened, and only then. It made an S3 client for each set of them, and neither process let one go.

**Fix.** The relay follows pyarrow's own client. The three variables of the keys apply to every request: a dataset's scan hands them over first, and a thread does so within half a second for fragments and unions.
The other variables are those under which each filesystem was made. The relay keeps 16 filesystems connected, and makes others again. The program holds none for a client that has gone.

**Cost.** A thread that looks at three variables four times a second.

**Tests.** `test_an_open_dataset_reads_with_keys_that_are_renewed_in_the_environment`, and the rest of `test_renewal.py`.

**Wrong guess.** That a new client needs a new filesystem in the relay to see a changed credentials file. Its test passed without that, so it was left out.

**Open at the third release.** A fork shares its parent's relay, and so its keys, until its next `dataset()` (`test_a_forks_open_dataset_reads_with_keys_that_it_renews`). A relay for each fork would need a new S3 client there, [which can hang](python-fork-during-a-read.md).

**Since then** such a fork [is refused](../python-client.md#forks-are-refused).
