# Downsampling lost its count, or stopped folding, in silence

**Found by** a model that ran a metrics table by the manual. It dropped the count's column. Folds went on summing with no count, while `tamp table show` still said `count(n)`. And once its writer had added a metric's column, rows that differed in that were no longer folded.

**Cause.** A drop left the rule as it was, and nothing compared the two. A column with no aggregate keeps rows apart, as it must, and nothing said which columns those were.

**Fix.** While downsampling is on, the count can be dropped only with every sum. `tamp table show` leaves dropped columns out of the rule, and names the columns that keep rows apart.

**Test.** `test_a_change_of_columns_does_not_spoil_a_downsampling_in_silence`.

**Still open.** A later column cannot be given a sum, since rows that were alike in it may already have become one. Allowing that needs a record of which columns each fold has seen.
