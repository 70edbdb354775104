# A listing that lacked many files was believed

**Found by** a model. It was found by reading. If a store's listing left out over 10,000 of a large table's files, they counted as missing, and `--allow-missing` gave them up.

**Cause.** To ask for each by name would take hours in an unfinished copy, which a move looks at again and again, so none was asked for.

**Fix.** A sample of 100 is asked for. If the store has more than 5 of them, so is every other. A running copy adds a few files between the listing and the sample, which is why one is not enough. A listing that hides a small share of very many absent files is still believed.

**Tests.** `TestAListingThatHidesVeryManyFilesIsNotBelieved`.

**Cost.** 100 requests, and one or two more passes over the files, if a listing lacks many.

**A later fix.** The sample can miss a few files among many that are really gone. That loses rows only where a move or a takeover leaves them behind in the old store, so that one look now asks for every unlisted file (`TestAThoroughRollCallFindsTheFewHiddenFilesAmongManyLostOnes`). It costs a request for each file that both stores lack.
