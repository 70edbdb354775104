# A whole object's SHA256 was never compared

**Found** by a model, with one flipped bit in a file that another tool had uploaded. `verify --contents` called it sound, `scan` gave a wrong value, and the import recorded the damaged bytes' checksum.

**Cause.** Only CRCs counted as checksums of a whole object.

**Fix.** SHA1 and SHA256 count too.

**A second try.** A model showed the same with SHA512 and MD5. One table now has all ten of S3's algorithms, for whole objects and for parts. Python has no library for the three xxhashes, so it relies on the checksum that `import --prefix` records.

**Test.** `TestAWholeObjectsSHAIsCompared`.
