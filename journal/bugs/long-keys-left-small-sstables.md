# Long keys in small blocks left many small sstables

**Found by** a model that tested the unchanged programs.

**How it showed.** With keys of 1,000 bytes and `--block-size 1KiB`, a cell came to rest in 75 files of 46 KiB, for a target of 256 KiB.

**Cause.** Each block had one row, and the index a whole key for each block. A file ends by a size that counts its index before compression, and that index then shrank to almost nothing.

**Fix.** A block has at least eight times the bytes of its first key. The same rows now take 7 files of 143 KiB.
Ending files by the compressed index was rejected. Writers and readers hold the index uncompressed, and it would have been several times the target size.

**Cost.** Such a table's lookups read larger blocks than it asked for. With the default size, or keys of up to 128 bytes, nothing changes.

**Test.** `TestLongKeysInSmallBlocksFillTheirFiles`.
