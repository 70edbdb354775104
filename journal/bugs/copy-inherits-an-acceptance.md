# A copy inherited an unfinished acceptance

**Found** by a model, in a test of real processes.

**How it showed.** An operator ran `--accept-store` while the store was down. The folders were then copied. The copy never said that it was one, and deleted the original's live files.

**Cause.** An acceptance waits until a series of stamps starts, and any store passes meanwhile. Nothing said whether it came before the cold start, and so may have been meant for the original.

**Fix.** From level 2 a cold start records the settings' `store_accepted`. Below it, each replica that applies the cold start remembers that. An acceptance that is no later counts for nothing: the shard waits out its minute and judges the store by its old stamps.
A new leader logs its cold start only with its first command, so the stamper logs an empty step before it acts on an acceptance, and looks again.

**Cost.** If every member reboots between an acceptance or a move and its first stamp, and the store lacks the old one, the operator is asked again.

**Tests.** `TestACopyInheritsNoUnfinishedAcceptance`, `TestAnImageWithAnUnfinishedAcceptanceDoesNotTakeItsRunningOriginalsStore`, `TestAnUnfinishedAcceptanceOfTheSameStoreEndsByItselfAfterAReboot`. The first was the expected failure. It had no cold start, and so was the same as a copy that is accepted in its first second; it now has one.

A shard that had missed the acceptance [needed another fix](copy-passes-on-an-acceptance.md).
