# Pebble refused every file of an append-only table

**Found** by a model, in a test of the real programs. It takes no file with a sequence number.

**Cause.** Each key's first row got one, in case others followed.

**Fix.** A row gets one only when a second with its key arrives. A block therefore stays open until the next row.

**Test.** `TestADatabaseIngestsAnAppendOnlyFileAndRepeatedKeysKeepTheirOrder`.
