# A second import let an older file hide a newer one

**Found by** a model that tested the unchanged programs.

**How it showed.** With `--newest-by-name`, a later import of an earlier day hid the newer values if the folder's name sorted after `try-`. If it sorted before, every later day was refused.

**Cause.** The new file's name was compared with the stored path of a copy, which has a folder for its try.

**Fix.** Both are compared by their originals' paths. The check that a folder goes on with an interrupted import had the same mistake.

**Cost.** None.

**Test.** `test_names_order_the_originals_and_not_their_copies`.
