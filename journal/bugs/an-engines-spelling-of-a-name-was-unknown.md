# pyiceberg could not append to a column named "CO₂ ppm"

**Found by** a model that tested the unchanged programs.

**How it showed.** The catalog created the table, and refused every append for a column that it did not have.

**Cause.** Engines respell names for Avro. Tamp worked out one spelling, and pyiceberg takes more characters for digits.

**Fix.** A file's field with the right id may have each character either kept or spelled by its code.

**Cost.** None.

**Test.** `TestEachEnginesSpellingOfANameIsKnown`.
