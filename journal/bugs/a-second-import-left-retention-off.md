# A second import left retention off

**Found by** a model that tested the unchanged programs.

**How it showed.** A table was moved in two imports. The first export had only a length of windows, and the second one's retention stayed off.

**Cause.** Storing the length raised the table's revision, which the next import took for an operator's change. It came with the fix that carries the length to copies.

**Fix.** An import allows for that one revision, if the table has a length, is still paused and has no more runs than were imported. The last condition keeps a restored table's retention off. The same length is not stored twice.

**Cost.** One more call for such a table. If it was written to between the imports, its retention still stays off, and the import says so.

**Test.** `TestAnExportsRetentionGoesOnAfterOneThatGaveOnlyALength`.
