# A refused export left its table marked, and so stopped its writes

**Found** by a model, after a real restore. The command said that nothing was exported, and every put was then refused.

**Cause.** [The refusal beside a silent parent](drills-export-unconfirmed.md) came after the mark had been committed.

**Fix.** The parent's stamp is awaited before the mark too, unless one came in the last minute. If it falls silent in between, the error says that the mark holds.

**Test.** `TestScripts/backup`.

**Cost.** The first export in a minute takes up to 4 s more.
