# An import took an sstable with a key that was too long

**Found by** a model that tested the unchanged programs.

**How it showed.** A file whose middle key had 4,097 bytes was imported. No merge or full scan could then read it.

**Cause.** Only the first and last keys were held to the limit.

**Fix.** Every key that an import reads is checked, which is all of a file of RocksDB.

**Still open.** Of a file of Pebble, an import reads only the first and last blocks. No property gives the longest key, so the only cure is to read every file whole, and an import's time would then grow with its bytes and not with its files.

**Cost.** None.

**Test.** `TestAFileOfRocksDBIsRefusedForALongKeyAnywhere`, and `TestKnownBugAnImportMissesALongKeyInsideAFileOfPebble`.
