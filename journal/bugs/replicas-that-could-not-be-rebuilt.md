# Replicas that could not be rebuilt

**Found by** models, on real processes with damaged files. In each case the runbook then advised a restore, which loses commits.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a move of the store, a rebuild asked only the one that was left | The chain's place came from the snapshot's header | A replica that is up to date notes the place in a file, `site` | `TestAShardIsRebuiltFromTheStoreThatItHasMovedTo` |
| Without that file, a restored cluster looked only in a chain of its own id | A restore keeps the old chain | It tries each chain under the root | `TestARestoredShardIsRebuiltWithoutKnowingItsChain` |
| A damaged `.snapshot` on every replica ended the shard | Its log was set aside with it | With a store, the replica keeps its log and starts with no state | `TestAShardIsRebuiltWithTheCommitsThatTheStoreLacks` |
| "The chain does not reach this replica's log" | A snapshot had at most 256 KiB of the entries since the last link | All of them are in an annex beside it | The same |
| After a restore, a damaged member never mended, and was called ready | Pinned pieces did not count as needed | They do | `TestDamageToAPinnedSegmentCounts` |
| Listings were refused beside a sound store | A copy or rebuild reused damaged pieces that nobody had read yet | After any damage, each is verified before it is reused | `TestAfterDamageNoSegmentIsReusedUnread` |

**Options.** A larger preface would need a new level, and is lost with its file. A snapshot after each move does not help if that is the damaged file. The place in each record of the log would cost every write.

**Cost.** Each snapshot of a shard with a store writes one more file, with the log since the last link.

The annex was at first bounded by the outbox, which [a long outage overflowed](a-long-outage-left-no-way-to-rebuild.md).

The place was at first noted only when a tick renewed the status, which frequent requests for status put off. A node that stopped just after a move then kept the old one, and the test failed now and then. It is now noted after each apply.
