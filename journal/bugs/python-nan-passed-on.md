# A dataset lost NaN rows once it was passed on

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A union, a pickle and `Scanner.from_dataset` each missed a NaN in a file that pyarrow wrote.

**Cause.** Its bounds leave NaN out, and the guard was in two methods that those ways pass by.

**Fix.** A file that has a NaN under bounds is read from a copy without them.

**Cost.** The floats of a file from another writer are read once more.

**Test.** `test_a_dataset_finds_nan_however_it_is_passed_on`.

**A second try.** A model then hid NaN in a dictionary of floats, into which the append's check did not look, nor into extensions (`test_nan_is_found_in_a_dictionary_or_an_extension`).
