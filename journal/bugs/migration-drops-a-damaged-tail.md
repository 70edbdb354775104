# The migration dropped the end of a damaged old log in silence

**Found by** a model, flipping bits in a first-release folder before the upgrade.

**How it showed.** One flip in the last 32 KiB of Pebble's log cost 91 of 196 acknowledged rows. No error was logged, and the old log was deleted.

**Cause.** Pebble looks for proof of damage only in later blocks, so anything in the last one is a torn write to it.

**Fix.** The migration walks the chunks of the newest log itself. The first release synced each record before the next, so a bad chunk is damage if a record begins after it, or the trailer of a clean stop follows.
A lone member then exits and leaves its files, and any other recovers from its peers. It costs one more read of that file.

**Wrong guess.** That every chunk has the long head with a synced offset. A store's first log has the short one.

**No fix is possible** for damage to the very last record after a crash of the first release and a reboot. That release kept only its marker to tell it from a torn one, so the disk is the same in both cases.
A member with peers recovers from them. [The log's guide](../../internal/node/logstore/README.md#migration) says how a lone one avoids it.

**Test.** `TestDamageToAnOldLogIsNeverTakenForATornWrite`.
