# An append committed files that no worker could merge

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A repeated ordered category, two fields of one name, or deep nesting was confirmed and then quarantined. JSON in large strings could not be read back.

**Cause.** Python lacked checks that the merger makes, and pyarrow casts no kind of JSON to another.

**Fix.** Python makes those checks, and stores JSON as the usual kind.

**Cost.** None.

**Test.** `test_a_column_that_could_not_be_read_or_merged_is_refused`, `test_an_awkward_column_is_read_and_merged`.
