# A bit that flipped in a producer's record was never noticed

**Found by** a model that tested real processes, and flipped one bit of a producer's name in a follower.

**How it showed.** 40 s later that member still gave sequence 0 where the others gave 1, and status had no warning.

**Cause.** The digest sums a producer when it is set, and nothing hashed it again.

**Fix.** Each record keeps its sum, which is checked when it is looked up, listed or saved. A name that has flipped is not found, and may mislead the search for others. But such a search ends beside the damaged name, so a search that finds nothing checks its two neighbours. On a difference the node exits. Nothing stored changes, and nor does any digest.

**Cost.** 8 bytes for each producer, and a hash of its summaries at each lookup. Setting one takes a hash fewer.

**Test.** `TestAProducerWithAFlippedBitIsNeverAnsweredFromOrSaved`.

## What remains

The digest also sums verdicts and the ledger of imported paths only as they are added, and they have no sums of their own: `TestKnownBugAVerdictWithAFlippedBitIsNeverNoticed`.
No fix was built. A verdict is 16 bytes and every commit makes one, so a sum for each would add a quarter to their memory, and a sum for each page would have a lookup hash the whole page.
Either would only [narrow the window](a-flipped-bit-in-a-run-was-served.md#what-remains).
