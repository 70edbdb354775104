# A process that was forked during a read hung (partly open)

**Found** by a model, in a test of the real programs. pyarrow reads ahead, so `head(1)` before the fork is enough.

**Cause.** pyarrow holds a shared lock for each request, and takes it alone to make an S3 client. The child made [its own](python-forked-client.md), and waited for threads that it does not have.

**Fix.** The child makes none. It takes a spare client that the parent made and never used, and shares the parent's [relay](python-polars-hangs-on-a-stream.md), which keeps no connection open.

**Cost.** One idle S3 client.

**Test.** `test_a_process_that_is_forked_during_a_read_reads`.

**Still open.** A `Client` that first uses the store in the child must make an S3 client (`test_a_process_that_is_forked_during_a_read_makes_a_new_client`), and so must a grandchild. Python cannot hold back pyarrow's own requests for a fork.
