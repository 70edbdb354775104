# Only notes in the stores said that a rehearsal had moved

**Found** by a model, reading the code, and in tests of real processes.

**How it showed.** A rehearsal that had moved to its own bucket went back, and deleted its original's live files:

- if the old store had refused the note of its leaving, and the new one was down;
- if it was an override that had moved with `--allow-missing`, or had overridden only some shards and its store was down;
- if it followed the refusal's advice to add `--allow-missing`.

A move with that flag that was typed twice removed the note that keeps the original out of the rehearsal's bucket. And an original was refused its way back, for the note of its rehearsal's same move.

**Cause.** The notes are written after the decision, with no retry, and are read only after the files are checked. To a node, `--allow-missing` is an acceptance.

**Fix.** The change of settings that moves the store also says whether the cluster may be a copy, or is overridden. It then moves no further until an acceptance that names no address. No refusal advises `--allow-missing` to such a cluster.
A first fix let that flag take it on to any store but the last, as from a mistyped address. It could then go back by way of a third.

**Cost.** A field in the settings, at level 2. A real cluster that was copied or overridden, and then moved with `--allow-missing`, needs `--accept-store` before its next move.

**Limit.** At level 1 [the notes](level-1-copy-went-back-with-allow-missing.md) are still all that there is.

**Test.** `TestACopyDoesNotReturnToItsOriginalsStoreThroughAThird`, `TestACopyDoesNotReturnToAStoreThatTookNoNoteOfItsLeaving`, `TestARehearsedOverrideDoesNotReturnToItsOriginalsStore`, `TestARehearsalsRepeatedMoveIsNoAcceptance`, `TestARehearsalIsNeitherAdvisedNorAllowedToGoBackWithFilesMissing`, `TestAClusterGoesBackToAStoreThatItsRehearsalLeftInTheSameWay`.
