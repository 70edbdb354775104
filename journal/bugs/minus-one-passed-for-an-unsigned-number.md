# A negative number passed for the replay of an unsigned one (partly open)

**Found by** a model that tested the unchanged programs.

**How it showed.** Under a used sequence, `tamp put` of the `int64` -1 was called a duplicate of the `uint32` 4294967295.

**Cause.** A column digest extends 32 bits by their sign, whatever their type.

**Fix.** A replay that would widen such a column gives no digest, so Tamp says that it cannot tell.

**Still open.** If another write has widened the column in between, nothing says that it was unsigned. Digests are stored, so their rule cannot change.

**Tests.** `test_a_negative_number_is_no_replay_of_an_unsigned_one`, `test_known_bug_minus_one_passes_for_an_unsigned_number`.
