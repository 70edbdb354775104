# `tamp store` read a whole folder for each page of a listing

**Found by** a model, while timing `tamp verify` on a table of over 100,000 files.

**How it showed.** A listing's time grew with the square of a folder's objects.

**Cause.** A folder can only be read whole, and each page is a request of its own, which read and sorted it again.

**Fix.** A page of `ListObjectsV2`, which Tamp's clients use, leaves the names that it did not reach to the next, under its continuation token.
They were read after the listing began, so they have every object that outlasts it, and each is looked at before it is listed.
A token also holds its key, so a repeated one, or one from before a restart, reads the folder afresh.

**Cost.** Memory for up to 4 million names, each listing's for at most a minute after its last page. An object that is written during a listing is more often left out of it.

**Still open.** The first version of the call, and `ListObjectVersions`, go on from a bare key. That may as well begin a new listing, which must see every earlier write, so they use no kept names:
`TestKnownBugAListingByMarkerReadsAFolderForEachPage`. An index that every write keeps up would serve them too. It was not built, since it would miss files that are copied into the store's folder.

**Tests.** `TestAListingReadsAFolderOnceHoweverManyPagesItHas`, `TestPagesMissNoFolderThatSortsAmongLongerNames` and `TestKeptNamesServeOnlyTheNextPageOfTheirOwnListing`.
