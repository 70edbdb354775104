# `tamp import` took a file of RocksDB with blob values

**Found** by a model, in a test of the real programs. Every scan that reached such a row failed.

**Cause.** Only Pebble's property for blobs was known, and RocksDB has none for blobs or wide columns.

**Fix.** The check reads all the rows of a file of RocksDB, in pieces of 1 MiB. That makes such an import read every byte.

**Test.** `TestFilesOfRocksDBAreReadOrRefusedAndStayItsOwn`.
