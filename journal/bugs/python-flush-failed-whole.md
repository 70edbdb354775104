# One lost shard, or many files, failed a whole flush

**Found** by a model, in a test of the real programs.

**How it showed.** With 11 of 20 tables up, a flush committed none. Another failed all 300 parts with "request body too large".

**Cause.** A batch threw away the answers that it had if the rest timed out, and was bounded by count alone.

**Fix.** `_batches.py` gives each call its own outcome, and cuts requests at a megabyte. A part that gets no lease waits for the next round.

**Cost.** Each commit is encoded twice, once to weigh it.

**Test.** `test_a_shard_that_is_out_of_reach_holds_up_no_other_part_of_a_flush`, `test_a_flush_is_cut_into_requests_that_a_proxy_takes`.
