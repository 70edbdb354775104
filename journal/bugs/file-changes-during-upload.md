# `tamp put` committed a file that changed during its upload

**Found** by a model, in a test of the real programs. A 20 MB Parquet file was rewritten between its check and its parts, and no scan of the table worked afterwards.

**Cause.** `Task.Upload` summed the file, and the S3 client summed each part again. The two were never compared.

**Fix.** `Task.Upload` keeps a sum of each 4 KiB, and every later read must match it. That holds for any store, and for `--exec`. It costs another CRC of each byte that is read.

**Test.** `TestAnUploadsChecksumIsThatOfTheStoredBytes`.

**Not chosen.** Passing the sum to the S3 client would leave other stores open, and the mode in which only an MD5 is sent.
