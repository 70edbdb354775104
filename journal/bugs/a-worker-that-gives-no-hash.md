# A worker that gave no hash could merge the wrong file

**Found by** a model that read the journal, and shown in a test of the catalog.

**What it takes.** Faulty memory changes a path in a grant into that of another object with as many rows. The input has no digest, and no checksum that the worker compares. And the result has no `inputs_hash`, as from the first three releases' workers, or one of your own.
The result then commits, with the other file's rows.

**The attempt.** The catalog was made to refuse a result with no hash, unless all its inputs had digests. The two tests of ordinary merges that were then run both failed at their first commit.
Their workers give neither, and nor does the one in the API's guide: both fields are optional, so this stops correct programs for good. Withholding the jobs instead stops the same ones.

**The second attempt.** Such a result's outputs were made to have just its inputs' range of keys. The bug's test still committed, since the files of one cell often have one range. And a script of sound commits failed. An import may also declare a wider range than its file has.

**Withholding only the jobs whose inputs have no digest or checksum** was weighed, and not built. A poll does not say whether its worker will give the hash, so the fourth release's workers, which do, would lose those jobs too.
They include the first merge of every folder of Parquet files that is imported from a store with its own checksums.

**Why there is no other fix.** Such a result says nothing of what the worker read, so it is the same message whether or not the bit flipped. A check before sending leaves the wire and the worker's own memory.

**The fix** was to refuse after all, but only in a cluster with [the safe defaults](../safe-defaults.md). A new cluster has them, and an upgraded one gets them when its operator says so.
The rule covers every result, and not only those whose inputs have no digest: a worker's author then meets it at the first job, and not at the first import.
Go's `Slot` now fills the hash in, so programs on the Go client need only be rebuilt. The manual's curl worker computes it in a dozen lines of shell.

**Cost.** One comparison for each result. A worker of your own must compute a CRC32C of each path.

**Test.** `TestAResultMustNameItsInputsOnceTheClusterHasTheSafeDefaults`.
