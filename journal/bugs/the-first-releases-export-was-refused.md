# The first release's export was refused

**Found by** a model that tested the unchanged programs.

**How it showed.** Its table had ordered categories, and the import said that the files had a mark which the table lacked.

**Cause.** That release declared no marks. A merge allowed for that, and an import did not.

**Fix.** An export's file that fits only as a merge would take it, and changes no column's type, is imported with nothing declared.

**Cost.** None.

**Test.** `test_an_export_that_declares_no_marks_is_imported`.
