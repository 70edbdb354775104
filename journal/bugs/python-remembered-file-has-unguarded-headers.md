# A client that had checked a file once missed later damage to its page headers

**Found** by a model, in a test of the real programs. After one flipped bit, a new snapshot of a long-lived client counted 180,000 of 200,000 rows. The file had page checksums and no seal, as Spark's have.

**Cause.** The client compared such a file whole only once, on the ground that page checksums cover the rest. They do not cover headers.

**Fix.** The client remembers no file. Each dataset compares a file with no seal whole.

**Cost.** A whole read of such a file for each dataset, as for one without page checksums, until it is merged.

**Test.** `test_a_file_that_was_found_whole_before_is_checked_again`.

**Not chosen.** Remembering the headers takes memory by the page, and would send these files' reads through Python, one request at a time.
