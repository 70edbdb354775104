# A folder whose later files add a required column was refused at random

**Found by** a model that tested the unchanged programs.

**How it showed.** Of 60 equal dry runs, about 20 passed, and the others said that a file lacked a column which cannot be null.

**Cause.** Files were admitted in the order in which they were read, and the first gave the table its required columns.

**Fix.** Their columns are joined in the order of their paths, and a new field is nullable if any file lacks it.

**Cost.** None.

**Test.** `TestRequiredFieldsThatOnlySomeFilesHaveBecomeNullable`.
