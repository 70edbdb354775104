# A dead member's stale reply stops the other four after a power cut

**Found** by a model, on real processes. Four of five members booted and answered each other, one of them died, and the fifth booted. The last release then served.

**Cause.** [A recovering member's reply counts only once every other reply knows its generation](census-counted-an-unknown-generation.md). The dead member's reply is older than the fifth's generation, and is never renewed.
That fix is kept, since without it commits can be lost.

**Fix.** Hellos are numbered, and a reply names the one that it answers. A member need not know the generation of a recovering one that was asked after it had replied, unless it knows a later holder of that seat.
It had stored this census's generation while the other still had its disk, so it tells any later recovery of it.

**Rejected.** Asking for two witnesses in five. A witness can learn of a generation second-hand, after it has helped a lower one to recover.

**Cost.** The older rule had also kept replies fresh by chance, so this one widened [another loss](a-lost-disks-acknowledgement-still-counted.md), which is now fixed. Members of an earlier release ignore the numbers.

**Tests.** `TestFourOfFiveResumeAfterAPowerCutThoughOneThatRepliedIsDead`, `TestAnUnknownGenerationCountsOnlyIfItWasAskedAfterTheOthersReplied`.
