# One deeply nested request took gigabytes

**Found by** a model, on real processes, with credentials that were limited to some tables.

| Request | Cause | Fix | Test |
| --- | --- | --- | --- |
| A schema of 650 KB took a node past 3 GiB | `UnmarshalJSON` copied the rest of the text at each level | Package `deepjson` reads it in one pass, to a depth of 128 | `TestASchemaThatIsNestedTooDeeplyIsRefusedAsItIsRead` |
| An Iceberg type kept a core busy for over 30 s | It scanned the rest at each level | The same | `TestATypeThatIsNestedTooDeeplyIsRefusedAsItIsRead` |
| A filter over gRPC took 1 GiB of stack | The count of parts assumed that no message contains its own type | It stops at a depth of 100 | `TestARequestThatIsNestedTooDeeplyIsNotDecoded` |
| A manifest list of 60 KB took `tamp iceberg` past 3 GiB | Nested empty records take no bytes, and each was kept | A record keeps at most 4,096 fields | `TestARecordOfTooManyFieldsIsNotBuilt` |

A limit on depth alone would not do for JSON. Columns may be 100 deep, so a request could still cost 100 times its size.

**Cost.** None that was measured.

No fuzz test bounded memory. `FuzzAParsersMemoryIsInProportionToItsText` now does, for ten parsers of text, and repeats parts of its input to nest it.
In 18 s it found that a field's name of 25,000 quotes allocated 313 MiB, since each was appended to a copy of the name. A builder fixed that.
