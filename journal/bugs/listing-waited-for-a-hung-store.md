# After a rehearsed override, a Python snapshot took 11 s while the store hung

**Found** by a model, testing real programs.

**How it showed.** The original had found the rehearsal's stamp, and so asked the store for the files of each listing.

**Cause.** It waited 2 s for them. Python leaves a silent node after 1 s, and then after 2 s.

**Fix.** The listing goes ahead unless the store gives a first answer in 0.7 s.

**Cost.** One more request for each such listing. A store that is slower than that goes unchecked.

**Test.** `TestAnOriginalsListingDoesNotWaitForASilentStore`.
