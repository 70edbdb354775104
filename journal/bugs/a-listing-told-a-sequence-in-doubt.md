# A listing told a producer's sequence that was still in doubt

**Found** by a model, on real processes. After a cold start, `GetTable` rightly refused to tell a sequence whose ingest was not yet in the store. A listing with `sequences` told it, which a writer takes for an acknowledgement.

**Cause.** Only `GetTable` asked `MayTellSequences`.

**Fix.** Listings and followers that ask for sequences ask it too, and wait for the same link.

**Test.** `TestNoListingTellsASequenceThatIsInDoubt`.
