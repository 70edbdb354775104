# `remove-file` overlooked inputs in packs

**Found by** a model. It removed a lost file without asking, though a rebuild would have brought every row back from packs. Inputs that an operator had put back were overlooked too.

**Cause.** It asked the catalog only for objects that nothing would ever collect. That leaves out packs in use, and this epoch's orphans.

**Fix.** It now asks, as a rebuild does, for every file that the table does not list, and reads the indexes of the earlier packs.

**Tests.** `TestRemovingALostFileAsksIfItsInputsAreInPacksOrWerePutBack`.

**Cost.** A request for each earlier pack of the shard, in a table that has packs. Such a table will mostly need `--force`.
