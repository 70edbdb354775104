# A proxy's 404 made sound objects count as missing

**Found** by a model, in a test of the real programs. Imported files were quarantined during an outage of 10 s.

**Cause.** The answer to a HEAD has no error document, so every 404 was taken for a missing object. That held for sizes and the collector's checks too.

**Fix.** After a 404, a GET of one byte must say `NoSuchKey`. Learning that an object is absent now takes two requests.

**Test.** `TestOnlyTheStoresOwnWordMakesAnObjectAbsent`.
