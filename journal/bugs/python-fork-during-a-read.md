# A process that was forked during a read hung

**Found** by a model, in a test of the real programs. pyarrow reads ahead, so `head(1)` before the fork is enough.

**Cause.** pyarrow holds a shared lock for each request, and takes it alone to make an S3 client. The child made [its own](python-forked-client.md), and waited for threads that it does not have.

**Fix.** The child makes none. It takes a spare client that the parent made and never used, and shares the parent's [relay](python-polars-hangs-on-a-stream.md), which keeps no connection open.

**Cost.** One idle S3 client.

**Test.** `test_a_process_that_is_forked_during_a_read_reads`.

**A second try.** A model then found that a child still hung with its parent's client, if the parent was appending and had no relay yet: 3 of 8 did. The child made an S3 client for a relay of its own.
A fork now waits for the package's own requests, and holds back new ones. That can delay it by up to 30 s (`test_a_process_that_is_forked_during_a_request_starts_a_relay`).

**A third try.** With four busy threads in the parent, 4 of 20 children still hung. They shared its client of the relay, whose 25 connections were all in use and never came back. Forks now have an unused one of those too (`test_a_process_that_is_forked_while_every_connection_is_in_use_reads`).

**A fourth try.** With s3fs, 6 of 6 children hung. Such a filesystem's relay is a thread, so each child started its own, and made an S3 client for that. A fork's thread now hands pyarrow its checked ranges directly
(`test_a_process_that_is_forked_during_a_read_through_a_filesystem_of_pythons_reads`).

**Open at the third release.** A `Client` that first uses the store in the child must make an S3 client (`test_a_process_that_is_forked_during_a_read_makes_a_new_client`), and so must a grandchild (`test_a_grandchild_that_is_forked_during_a_read_uses_the_first_client`), or a child with other keys. Python cannot hold back a scan's requests for a fork, and more spares would only move the limit down a generation.

**Since then** such a fork [is refused](../python-client.md#forks-are-refused).
