# *Erased* was said while an engine's own file had the row

**Found** by a model.

**How it showed.** An engine's append was refused, or its table's loads were shorter than another table's. Its staged file outlasted the word *erased*.

**Cause.** Loads counted only through the table's garbage, and the search skipped the editions' folders. The collector also woke only when the shard's highest edition changed, so a shorter one waited for up to 64 minutes.

**Fix.** A deletion notes its table's last edition, and waits for it. The search lists those folders. The collector wakes at the end of any edition.

**Test.** `TestErasedComesAndIsTrueWhereverTheValueWasLeft`, with "an engine's refused append", and `TestAShortEditionGoesOnTimeBesideALongOne`.

**Cost.** A deletion that replaces no file now waits for the loads too. Below level 6 it waits for those up to the first search by the present leader.
