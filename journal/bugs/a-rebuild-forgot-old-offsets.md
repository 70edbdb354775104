# A rebuild could not name an old commit's offsets

**Found by** a model, which lost the third of 36 commits from a log. The rebuild named only the offsets of the producer's first commit and its 32 latest. A replay must have the very same offsets, so a writer that kept no record of them could not bring the rows back exactly. No release had this.

**Cause.** Offsets were stored only in the producer's summaries, which are bounded.

| Option | Outcome |
| --- | --- |
| Search the chain for the commit's entry | Not built. Links are trimmed after the next checkpoint and the delete delay, about an hour, and an ingest's file can be live for years. |
| Keep every span with the producer | Not built. That grows with each commit for ever. |
| Keep the offsets with the files | Chosen. They last just as long as a rebuild could need them. |

**Fix.** From level 5, [each file of a commit with offsets carries them](../../internal/core/runstore/offsets.go), with 32 bits of a hash of the producer's name. A merge copies them into the record of its inputs, and a file that takes a lost one's place inherits them. So a rebuild now names just the commits that are lost.

That adds 7 to 25 bytes to such a file's record, and its commit packs its runs a second time. Other commits store nothing more.

**Test.** `TestARebuildNamesTheOffsetsOfACommitThatItsProducerHasForgotten`, for a live file and for an ancestor that a backup keeps.

**Still open.** A clone, an export or a restored copy of a table gets its files as a listing shows them, with no offsets. For a file that came with the copy, a rebuild names the remembered commits as before.
