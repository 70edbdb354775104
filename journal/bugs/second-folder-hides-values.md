# A second `import --prefix` hid newer values behind older ones

**Found** by a model, in a test of the real programs. Two folders shared a key, and the older was imported last.

**Cause.** A folder's files were compared only with each other.

**Fix.** They are compared with the table's files too. With `--newest-by-name`, only files whose names sort earlier may be hidden.

**Test.** `cmd/tamp/testdata/import.txtar`.

**A second try.** A model then tested the fix on the real programs. It refused a folder with two partitions that had each gained a file, since names were compared with the first new one of the whole table. They are now compared within a cell.

**A third.** A model saw, by reading, that `--print` and an import of its manifest skipped the comparison. The manifest now carries `--newest-by-name`, and its import compares, unless it is `--edited`.
