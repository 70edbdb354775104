# A forked client read another file's rows

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** Children that inherited a client got each other's rows with no error.

**Cause.** They shared the open connections of one S3 client.

**Fix.** Each process makes its own, or copies the one that was given. A dataset from before the fork refuses to be read.

**Cost.** None.

**Test.** `test_a_forked_process_has_its_own_connections`.

**A second try.** A model then found that a child refused a snapshot once the delete delay had passed, though its parent was renewing the pin. A child now asks the cluster, and its `close()` no longer releases its parent's pin (`test_a_forked_process_shares_its_parents_pin`). Nor does its exit, which leaves the same `with` blocks (`test_a_forked_process_that_ends_releases_no_pin`).
