# Two imports at once by an early release could double or hide rows

**Found by** a model that read the code.

**How it showed.** From reading: both programs found the table empty, and both added their runs.

**Cause.** Their requests have no `checked_runs`.

**Fix.** The door gives 0 to those that it can tell: files that a Tamp cluster named, with no word on borrowing, and a named import of a folder into a newest-wins table.

**Cost.** Those programs cannot add to an earlier import.

**What would not help.** A door could remember each caller's dry run, and refuse an import that another had overtaken. But those two releases never compare a folder with the table, so the later import wins even if it begins after the other has ended. That is what the API promises for such calls.

**The rest.** The first two releases' imports of folders have no name, and cannot be told from a program's own calls. So the door compares such a request with a newest-wins table itself, and refuses a run that overlaps an earlier one's keys.
It logs what it saw as `checked_runs`, and looks again if another import got in between. A program that means to overwrite must now give a name or `checked_runs`.

**Tests.** `TestOfTwoImportsByAnEarlyReleaseOnlyOneAddsRuns`, `TestAnUnnamedImportHidesNoRowUnawares`.
