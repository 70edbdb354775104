# Python missed damage when it could not use the store's checksum (partly open)

**Found** by a model, in a test of the real programs. A flipped bit in an imported file that declares no `checksum` gave a wrong value if `AWS_PROFILE` named a missing profile,
if the filesystem assumed a role or was not pyarrow's S3 client, or if the store's checksum was an xxhash.

**Cause.** When botocore could not ask the store, the package read on. Only pyarrow's comparison of a whole answer was left, which covers no upload in parts and does not say whether it took place.

**Fix.** botocore passes over settings that it cannot load, as pyarrow does, assumes the filesystem's role, and tries again with new keys. For another kind of filesystem it asks the cluster's store, with the environment's keys.
If it is still shut out, or the checksum is an xxhash, the file is refused. The whole read through pyarrow is gone, and its two tests with it.

**Cost.** Those readers are refused a sound file of this kind until they have keys in the environment, or it is merged. Sealed files, and those that declare a checksum, are not affected.

**Tests.** `test_damage_is_an_error_though_python_cannot_use_the_stores_checksum`, and the rest of `test_recorded.py`. The role's test uses a fake token service, and only botocore assumes the role there.

**A second try.** A model then found sound files refused that the last release read: through s3fs or a `SubTreeFileSystem` with keys of its own, and from a public bucket with no keys.
The package now asks through s3fs itself, with the settings of a subtree's S3 client, or unsigned (`test_the_stores_checksum_is_asked_for_through_s3fs`, `test_the_stores_checksum_is_asked_for_as_a_subtree_would`, `test_the_stores_checksum_is_asked_for_with_no_keys`).
The first of these has a stand-in for s3fs.

**A third try.** The package now computes XXH64 of a whole object itself, in Python (`test_a_file_is_checked_against_the_stores_xxh64`).

It does so for parts too (`test_a_file_is_checked_against_the_xxh64_of_its_parts`). For XXH3 it uses the package `xxhash`, and its refusal says to install that. A compiled dependency for everybody is too much for a manifest's file that a merge mends.
CI lacks that package. With it, both lengths of XXH3 were run once against a stand-in for the store, whole and in parts: sound files were read, and damaged ones refused.

**Still open.** A sound file is refused if a filesystem of any other kind comes with no keys in the environment. Nothing can then tell it from a damaged one.
