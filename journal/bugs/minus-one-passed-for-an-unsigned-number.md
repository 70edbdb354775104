# A negative number passed for the replay of an unsigned one

**Found by** a model that tested the unchanged programs.

**How it showed.** Under a used sequence, `tamp put` of the `int64` -1 was called a duplicate of the `uint32` 4294967295.

**Cause.** A column digest extends 32 bits by their sign, whatever their type.

**Fix.** Digests are stored, so their rule cannot change. Instead a table's schema notes that a `uint32` or a `float32` has widened. A file then gets no digest if one of its numbers hashes as a narrower one would, and a replay of it is compared by its bytes.
A table whose schema the fourth release has changed counts as widened. The first fix looked only at a replay that would itself widen the column, and missed a widening in between.

**Cost.** In such a table `tamp put` decodes its numbers of 64 bits once more. A sound replay with a small negative one, of a commit from before the widening or the upgrade, is told that Tamp cannot tell.

**A second fix.** A model found that the fourth release's `tamp put` still gives the digest, as does `parquet.Describe`. Taking it from `Describe` failed, since it also serves to check a merge's outputs.
So a writer that converts a file now says so, by a mark in its bounds. From level 4, in a table that may have widened, an unmarked replay is a duplicate only if its sizes and checksums match too.
A narrow file that is stored as it is beside a wider column now counts as a widening. A new field was rejected for the mark: earlier releases already pass bounds on, as do exports and restores.

**Its cost.** About 6 bytes in the record of each unmerged file. In such a table an unmarked sound replay hears that Tamp cannot tell, unless its original has the same bytes, was unmarked too, and came after the widening and the upgrade.

**Tests.** `test_a_negative_number_is_no_replay_of_an_unsigned_one`, `test_nor_is_it_once_the_column_has_widened`, `TestInAWidenedTableADigestMakesADuplicateOnlyOfAConvertedFile`, `TestASchemaNotesUnsignedNumbersThatAreStoredBesideWiderOnes`.
