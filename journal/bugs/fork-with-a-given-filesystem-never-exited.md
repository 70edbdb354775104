# A fork never exited if its parent had given the client a filesystem

**Found by** a model that tried to break recent fixes, on real processes.

**How it showed.** The parent made a `Client` with its own `S3FileSystem`, and only took a snapshot. A fork read that, and hung at its exit.

**Cause.** Only opening the store noted a process as the first user of S3. The fork took itself for that, and waited for threads that only its parent had.

**Fix.** A process that gives a filesystem is noted too.

**Test.** `test_a_process_that_gives_its_filesystem_is_the_first_user_of_s3`.

**Open at the third release.** A model that tried the fix found that a fork still hangs if only the filesystem was made in its parent, and the `Client` in the fork. pyarrow alone hangs there too. No fix was tried.
`test_a_fork_knows_that_its_parent_made_a_filesystem` shows the cause.

**Since then** such a fork [is refused](../python-client.md#forks-are-refused).
