# A deletion by key left its value in a dictionary

**Found by** a model that tested the unchanged programs.

**How it showed.** After `delete-rows --key`, an imported file that had no such row kept the value among its categories.

**Cause.** The search for unused categories looked only at the columns of conditions.

**Fix.** It looks at every column: see [the first find](an-erased-value-stayed-in-stored-dictionaries.md).

**Test.** `TestADeletionByKeyClearsUnusedCategoriesToo`.
