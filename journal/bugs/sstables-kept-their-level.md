# A merge of sstables ignored the level of compression

**Found by** a model that tested the unchanged programs.

**How it showed.** A table with rising keys went from `--compression-level 1` to 10. Its files were no smaller after a merge.

**Cause.** A merge copied any block that had the table's method of compression, and no file recorded its level.

**Fix.** A file has the property `tamp.zstd.level` if its table had chosen one. While a table has a level, only blocks of files with the same are copied. Engines and earlier releases ignore the property.

**Cost.** In such a table, the sixth release's files are compressed again at their next merge.

**Test.** `TestBlocksOfAnotherLevelAreCompressedAgain`.
