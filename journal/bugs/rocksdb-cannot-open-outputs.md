# RocksDB could not open what a merge made of its files

**Found** by a model, in a test of the real programs. It reported a bad magic number.

**Cause.** Every output ended with Pebble's number.

**Fix.** An output ends with RocksDB's if all the inputs so far do. The layouts are the same.

**Test.** `TestFilesOfRocksDBAreReadOrRefusedAndStayItsOwn`.
