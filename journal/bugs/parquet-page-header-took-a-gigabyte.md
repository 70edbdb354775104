# A page's header took a gigabyte

**Found by** a model's new test, which writes a large number at each byte of some small files in turn.

**How it showed.** Reading a Parquet file of 1.2 KB allocated 1,152 MiB before it was refused. Another took 128 MiB.

**Cause.** The reader made room for the size and the count of values in a page's header, which have no checksum, before it looked at the page.

**Fix.** A large size is first held against the most that the codec can make of the page's bytes. Brotli has no useful bound, so such a page is decoded once without being kept. A large count is held against the runs of levels.

**Cost.** None for usual pages. A few bytes that do decode to a large page still take its room, up to the limit of 1 GiB.

**Tests.** `TestNoNumberInAFileMakesItsParserTakeMuchMemory`, and `TestAPageThatCompressesBestIsStillRead`.
