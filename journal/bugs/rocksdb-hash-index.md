# `tamp import` died of SIGSEGV on a sound file of RocksDB

**Found** by a model, in a test of the real programs. The file had a hash index in its data blocks.

**Cause.** Pebble's iterator takes the flag for a part of the count of restart points, and reads by unsafe pointers.

**Fix.** Tamp's own reader, which checks bounds, now reads and inspects every file of plain rows, and passes over the hash index.

**Test.** `TestFilesOfRocksDBAreReadOrRefusedAndStayItsOwn`.
