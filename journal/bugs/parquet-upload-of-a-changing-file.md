# `parquet.Upload` committed a file that changed after its check

**Found** by a model, in a test of the real programs, with a file that was rewritten in place. The commit had the old checksum and digest, so the table could not be read.

**Cause.** Unlike `tamp put`, it did not compare the uploaded bytes' checksum with the described one. And `Describe` took its checksum last, so neither saw a change just before that.

**Fix.** `Describe` sums the file first, and `Upload` compares.

**Cost.** A file that is refused has been read once more.

**Test.** `checkUploadOfAFileThatChanges` in `format/parquet/cluster_test.go` changes the file after each read in turn.
