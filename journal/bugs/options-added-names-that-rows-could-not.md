# New format options added names that rows could not

**Found by** a model that tested the unchanged programs.

**How it showed.** `AlterTable` took a column named `__filename`, after which Python could not read the table. It also took `K` beside `k`.

**Cause.** Options that did not simply extend the table were taken as an admin's replacement, whose names nothing checked.

**Fix.** Every column or field that the table lacks so far meets the rules of a writer's rows. Names that an earlier release took may stay.

**Cost.** None.

**Test.** `TestOptionsCannotAddANameThatRowsCannot`.
