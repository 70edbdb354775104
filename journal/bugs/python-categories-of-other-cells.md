# An append put every cell's categories in each file

**Found** by a model, in a test of the real programs. An erased address stayed in the dictionary of another tenant's file.

**Cause.** pyarrow writes a column's whole dictionary, whichever rows it is given.

**Fix.** Each row group keeps only the unordered categories that its rows use. Ordered ones are a part of the type, and stay.

**Cost.** A pass over the codes.

**Test.** `test_a_file_has_only_the_categories_of_its_own_rows`.
