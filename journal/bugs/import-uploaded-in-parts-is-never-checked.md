# Damage to an imported file that was uploaded in parts went unseen

**Found** by a model, in a test of the real programs. One flipped bit gave 222223 for 222222 in `tamp scan` and Python. `tamp verify --contents` passed the file, and a merge sealed the value.

**Cause.** Of such an upload the store may keep only a checksum of the parts' checksums, which counted as none. The import recorded none either.

**Fix.** Scans, verify, merges and the collector ask the store for each part's size, and compare that checksum. This covers files that are already imported.
`tamp import --prefix` also records a checksum of a Parquet file unless the store has a CRC of all of it. It leaves a run as it is if that was imported without one, since the repeat would otherwise be refused.

**Cost.** A request for each part, before a read of a file that declares no checksum. The import reads such a Parquet file whole, also when it is repeated.

**Tests.** `TestAgainstTampStore` and `TestAgainstMinIO` (checksums of parts), `test_an_import_sums_a_file_that_was_uploaded_in_parts`, `test_an_import_that_recorded_no_checksums_can_be_repeated`.

**In Python.** pyarrow shows neither the store's checksum nor the parts, and MinIO sends none with a range. So for a file that declares none, the package asks with botocore, under the filesystem's own settings, and sums the bytes itself
(`test_damage_to_a_file_with_only_a_checksum_of_its_parts_is_an_error`, `test_python_compares_a_manifests_file_that_was_uploaded_in_parts`).
That costs a request for each file and part. A CRC-64 is summed in Python, at about 170 MB/s for a process: the library that has one, awscrt, would be a compiled dependency for this alone.

Where botocore could not get in, Python [at first read on](python-stores-checksum-out-of-reach.md).

**Not chosen.** Adding a checksum to a manifest's run as it is sent. The cluster knows a repeat by all of a run's details, so the manifest could not be run again once its objects are gone.
