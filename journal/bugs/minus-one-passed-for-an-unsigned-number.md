# A negative number passed for the replay of an unsigned one

**Found by** a model that tested the unchanged programs.

**How it showed.** Under a used sequence, `tamp put` of the `int64` -1 was called a duplicate of the `uint32` 4294967295.

**Cause.** A column digest extends 32 bits by their sign, whatever their type.

**Fix.** Digests are stored, so their rule cannot change. Instead a table's schema notes that a `uint32` or a `float32` has widened. A file then gets no digest if one of its numbers hashes as a narrower one would, and a replay of it is compared by its bytes.
A table whose schema the fourth release has changed counts as widened. The first fix looked only at a replay that would itself widen the column, and missed a widening in between.

**Cost.** In such a table `tamp put` decodes its numbers of 64 bits once more. A sound replay with a small negative one, of a commit from before the widening or the upgrade, is told that Tamp cannot tell.

**Still open.** A model found that the fourth release's `tamp put` still gives the digest. So does `parquet.Describe`, whose digest also serves to check a merge's outputs. A commit does not say which release made it, so the catalog could only doubt every replay in such a table
(`TestKnownBugTheFourthReleasesMinusOneHasTheDigestOfAnUnsignedNumber`).

**Tests.** `test_a_negative_number_is_no_replay_of_an_unsigned_one`, `test_nor_is_it_once_the_column_has_widened`.
