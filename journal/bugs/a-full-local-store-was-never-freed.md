# A full `tamp store` was never freed

**Found by** a model, which filled the store's disk and then dropped a table, as the runbook says. Nothing was deleted, and no table took a write again.

**Cause.** A shard frees a full store by deleting its ballast, and writing the link that condemns garbage in that room. A quiet shard's ballast is a small object, so it was in the database, and its delete freed nothing. The store refused every write until a whole piece of its reserve was back.

| Option | Verdict |
| --- | --- |
| Make the ballast too large for the database | Not built. Its room would still be less than a piece of the reserve, so the store would still refuse. Every other store would pay too. |
| Let a delete earn the right to write as many bytes | Chosen. The store then behaves as a plain disk does, for every client. |

**Fix.** [The reserve has a top layer](../../internal/dev/store/smalldb/room.go) of 8 MiB for such writes. If thinly spread deletes use it up, the segment with the most dead bytes is emptied. My first test never reached that case, since it takes a database of over 130 MB.

A second model found that this fix still refused empty objects, whose size it took for unknown. A new leader claims its turn with one, so the deadlock came back after any change of leader. `TestAFullStoreTakesAnEmptyObject` shows that.

**Cost.** The reserve is 8 MiB larger, and 33 bytes for each object.

**Test.** `TestOnAFullDiskADeleteMakesRoomForAsManyBytes`.
