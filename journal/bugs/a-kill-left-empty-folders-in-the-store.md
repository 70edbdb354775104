# A kill left empty folders in the local store

**Found by** a model. They were listed as prefixes for good, and refused a key of their name.

**Cause.** A write makes its folder before it names its file. A start removed empty folders only above a half-made overwrite.

**Fix.** A start removes every empty folder of objects.

**Test.** `TestAStartRemovesWhatNoListingShows`.
