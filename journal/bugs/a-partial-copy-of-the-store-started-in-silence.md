# A partial copy of the local store started in silence

**Found by** a model, which interrupted `rsync`. The copy started with 165 of 280 objects missing, and 20 deleted ones back.

**Cause.** The census is copied after the segments, and a missing census counted as none. It had to, since a full disk removed it.

**Fix.** A full disk now empties the census, so the file is never absent, and the bucket's attribute says so. A folder that the sixth release wrote last may still lack it.

**Left.** A copy that lacks only large objects' files cannot be told from a whole one. `tamp verify` names those. A sound folder is refused if it goes back to the sixth release, and that removes the census on a full disk. The message says how to go on.

**Tests.** `TestOnlyAFolderOfTheSixthReleaseMayLackItsCensus` and `TestACopyThatIsIncompleteOrLiesOverAnOlderOneIsRefused`.
