# A tie during an import hid the imported rows

**Found by** a model that tested the unchanged programs.

**How it showed.** An import checked its files against an untied table. `tamp table tie` then found no file, and succeeded. The import committed into the empty partition, so filters on the tied column found none of its rows.

**Cause.** A lease is late once the format options change, but an import named only its table's id.

**Fix.** An import looks at the options again before it sends any run. Its first runs then carry a declaration, even one that adds no column, which the cluster refuses if the spec has changed since. A new field with the table's revision was built first, and dropped: it needed level 6, and the declaration works at level 5.

**Cost.** Two more calls for each existing Parquet table that gains files.

**Test.** `TestATieThatComesDuringAnImportRefusesIt`.
