# A rehearsed override was allowed back into the real store, and deleted live files

**Found** by a model, testing real programs.

**How it showed.** An override was rehearsed on a copy of one folder. It moved to a copy of the bucket by a checked move, and then back with `--allow-missing`. Or it gave that flag and another address of the real store, which did not answer yet, and repeated the command. Either way it deleted its original's files.

**Cause.** For a cluster that is only known to be overridden, `doubtOfLeaving` asked just whether the new store is the present one, and ignored a new store that did not answer.

**Fix.** The new store must answer. An overridden cluster leaves a note, as a copy does. Until it is accepted, `--allow-missing` is refused for a store with such a note, or at the address that it last left.

**Cost.** A real overridden cluster needs `--accept-store` before such a move, also into a copy of a bucket that has a rehearsal's note.

**Limit.** A store that was down when it was left has no note until the usual one is repeated, and is known only by its address, at level 2. At level 1 a checked move still passes for an acceptance for a moment.

**Failed attempt.** The first fix let the cluster back just after its move, while `justAccepted` held. The test showed that.

**Test.** `TestARehearsedOverrideIsNotAllowedBackAfterACheckedMove`.
