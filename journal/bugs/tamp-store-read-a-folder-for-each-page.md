# `tamp store` read a whole folder for each page of a listing

**Found by** a model, while timing `tamp verify` on a table of over 100,000 files.

**How it showed.** A listing's time grew with the square of a folder's objects.

**Cause.** A folder can only be read whole, and each page is a request of its own, which read and sorted it again.

**Fix.** The names of a folder of 1,000 or more are kept for a minute. Each write and delete notes the names that it changes, and a page looks those up first, with any that are in flight. So a page shows what it would have shown before.

**Failed attempt.** Keeping the names under a listing's continuation token needs no notes. But Tamp's own client asks for each page by its last key, which may as well begin a new listing, so it gained nothing.

**Cost.** Memory for up to 4 million names, or for one larger folder. A page copies the list if its folder has changed, at 16 bytes a name. Each write takes one more lock.
A file that another program puts in such a folder shows only after that minute, or once a listing enters the folder from its start.

**Tests.** `TestAListingReadsAFolderOnceHoweverManyPagesItHas`, `TestEachPageShowsEveryEarlierWriteAndDelete` and `TestPagesMissNoFolderThatSortsAmongLongerNames`.
