# A second import dropped a partition value's zeros

**Found by** a model that tested the unchanged programs.

**How it showed.** The first import saw only `zip=75001`, and made the column an integer. The second stored `zip=01234` as 1234.

**Cause.** Nothing told an import's guess from a user's declaration, for which any spelling is accepted.

**Fix.** The table's schema notes that the type was guessed, and such a column takes only values that are written as that type. A column that an earlier release guessed has no such note, and still counts as declared. A value that a declared `float32` would round is refused too.

**Cost.** None.

**Test.** `test_a_guessed_type_changes_no_later_value`.
