# A dead member's stale reply stops the other four after a power cut

**Found** by a model, on real processes. Four of five members booted and answered each other, one of them died, and the fifth booted. The last release then served. This is open.

**Cause.** [A recovering member's reply counts only once every other reply knows its generation](census-counted-an-unknown-generation.md). The dead member's reply is older than the fifth's generation, and is never renewed.
That fix is kept, since without it commits can be lost.

**Not tried.** Asking only for so many witnesses that any later recovery of that member must hear from one.

**Test.** `TestFourOfFiveResumeAfterAPowerCutThoughOneThatRepliedIsDead` is the expected failure.
