# A sound file of RocksDB was called damaged

**Found by** a model that tested the unchanged programs.

**How it showed.** An import refused a file with `checksum=kxxHash`. From `format_version` 6 on, it said that the footer was damaged.

**Cause.** Pebble, which checks the other kinds, lacks that one. Any failure to check a footer counted as damage.

**Fix.** Tamp reads that checksum. A file with none, or with an unknown kind, is called unsupported.

**Cost.** None.

**Test.** `TestRocksDBsOlderChecksumIsReadAndItsAbsenceIsNoDamage`.
