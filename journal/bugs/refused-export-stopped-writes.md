# A refused export left its table marked, and so stopped its writes

**Found** by a model, after a real restore. The command said that nothing was exported, and every put was then refused.

**Cause.** [The refusal beside a silent parent](drills-export-unconfirmed.md) came after the mark had been committed.

**Fix.** The parent's stamp is awaited before the mark too. If it falls silent in between, the error says that the mark holds, and so does the refusal of a retry.

**Failed attempt.** Skipping that wait for a minute after a stamp. A model showed the same bug for a parent that stopped in that minute.

**Tests.** `TestScripts/backup`, `TestAnExportIsRefusedBeforeItsMarkThoughTheParentWasHeardJustNow`.

**Cost.** A drill's export takes up to 4 s more for each 256 tables.
