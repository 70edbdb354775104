# `tamp store` stored a cut upload as a whole object

**Found** by a model, in a test of the real programs. A curl upload with no checksum was cut, repeated and committed. When the first connection ended, its 114,688 bytes replaced the committed file.

**Cause.** versitygw truncates its file to what arrived, and nothing compared that with the declared length.

**Fix.** Puts and parts read their bodies through `wholeBody`, which turns an early end into `IncompleteBody`. `tamp verify` names a file that was already replaced, by its size.

**Test.** `TestACutBodyReplacesNothing`.
