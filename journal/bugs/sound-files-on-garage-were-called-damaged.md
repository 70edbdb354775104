# Sound files on Garage were called damaged

**How it showed.** Parquet files that had been uploaded to Garage 2.2 in parts were imported. Scans and merges then called them damaged, in Go and in Python.

**Cause.** S3 ends a checksum of parts with their number, and says which type it is. Garage does neither, so Tamp took it for a checksum of all the bytes.

**Fix.** If such a checksum has no type and the ETag counts parts, Tamp works out both kinds, and either passes. To assume a checksum of parts would have blamed sound files on a server that gives whole ones in the same form.
If the server will not tell the parts' sizes, the object counts as having no checksum. An import records a checksum of its own in both cases.

**Cost.** A request for each part, and a second pass of the hash, for those objects only.

**Tests.** `TestAChecksumWithNoTypeMayBeOfThePartsThatTheETagCounts`, and the Python test of the same name.
