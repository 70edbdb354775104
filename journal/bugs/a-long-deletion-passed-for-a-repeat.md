# A long deletion passed for the repeat of another

**Found by** a model that tested the unchanged programs.

**How it showed.** A takeover lost a deletion of many users, and a later write. A new deletion named the same first users and that write's. The salvage then brought its row back.

**Cause.** A salvage knows a repeat by its description, which is cut at 200 bytes.

**Fix.** A description that leaves anything out ends with a hash of it all. One that an earlier release cut is never a repeat.

**Cost.** A long description shows 18 bytes less.

**Test.** `TestDeletionsThatDifferOnlyAtTheirEndsHaveDifferentDescriptions`.
