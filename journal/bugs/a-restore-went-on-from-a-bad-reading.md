# A restore went on from a bad reading

**Found by** a model, on the real programs. One flipped bit in one answer of a sound store cost 19 of 20 saved rows, with no word. So did a link that went between `init` and its repeat. A damaged last link was passed over without consent.

**Cause.** The state that was adopted was not the one that had been checked, and its loading looked for no gap. Only a later link showed one.

**Fix.** A shard takes only [the head that was surveyed](../one-decision-for-a-recovery.md). An object is read again before it counts as damaged. A damaged link that directly follows a listed claim or link is a gap, and so is one in a chain with no whole link.

**Cost.** A restore reads the chain once more.

**Tests.** `TestOneBadReadingOfASoundLinkCostsARestoreNothing` and `TestARestoreThatHasBegunGivesUpALinkOnlyByTheFlag`.
