# A restored table lost the length of its windows

**Found by** a model that tested the unchanged programs.

**How it showed.** A table declared weeks by its retention. Its restored copy answered a range that began inside a week with no rows, where the original refuses it.

**Cause.** The length was kept only in the retention, which a restore leaves off.

**Fix.** A retention that is off may still give a length, which the table stores. A restore, a clone and an export carry it, and so does an import that leaves an old retention off. A paused retention was not chosen: the next `resume --all --retention` would drop the very windows that were restored.

**Cost.** It needs level 4.

**Test.** `TestARestoredTableKnowsHowLongItsWindowsAre`, `TestAnExportOfARestoredTableSaysHowLongItsWindowsAre`. `TestEveryFieldOfATableIsClassedAsTravellingOrNot` guards against the next such field.
