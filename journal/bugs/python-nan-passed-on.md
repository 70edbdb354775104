# A dataset lost NaN rows once it was passed on

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A union, a pickle and `Scanner.from_dataset` each missed a NaN in a file that pyarrow wrote.

**Cause.** Its bounds leave NaN out, and the guard was in two methods that those ways pass by.

**Fix.** A file that has a NaN under bounds is read from a copy without them.

**Cost.** The floats of a file from another writer are read once more.

**Test.** `test_a_dataset_finds_nan_however_it_is_passed_on`.
