# *Erased* went back to *done* without cause

**Found** by a model.

**How it showed.** It did when retention dropped an imported file that never had the rows, and when a writer of another table vanished during an outage of the store.

**Cause.** The holders were asked about the table as it is now, before the result of the search.

**Fix.** A clean search decides, for as long as the store's mark is the same.

**Test.** `TestErasedStaysThroughWhatHasNothingToDoWithItsRows`.

**Cost.** None.
