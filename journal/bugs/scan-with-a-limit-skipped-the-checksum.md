# `tamp scan --limit` printed a damaged value and succeeded

**Found by** a model that tested real processes, and flipped one bit of a pyarrow file in the store.

**How it showed.** `scan --key 5 --limit 1` printed another value, and exited with 0. Without the limit the scan failed.

**Cause.** A file of over 1 MiB is compared with its checksum at its end, and the limit ended the scan before that.

**Fix.** A scan that is ended by `format.ErrEnough` first compares every file that it has open. A file that gave no row counts too, since damage to its first key could have hidden one.

**Cost.** With a limit, a scan reads to the end of one file of each run in its last cell. A seek in a sealed file or an sstable reads no more than before.

**Docs.** The Parquet guide said that `tamp scan --key` checks such a file first. It never did: it prints as it reads, and fails with its last row unfinished. The guide now says when each reader checks.

**Test.** `TestAScanThatEndsEarlyChecksTheFilesThatItBegan`.
