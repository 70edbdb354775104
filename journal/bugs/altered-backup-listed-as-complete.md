# A backup with an altered object was listed as complete

**How it showed.** With one bit flipped in a piece of a checkpoint, `tamp backup list` called every backup that shared it complete, and `tamp backup create` made another on top of it. None could be restored.

**Cause.** Both took the word of a listing, which has only sizes. And leaders read back only the latest checkpoint and the links after it.

**Fix.** `list` and `create` read and verify every object, once however many backups share it. `list --quick` reads none, and says "unread". Each leader also reads back its backups' objects in turn, reports damage, and writes a piece again if it still has the segment.

**Rejected.** Comparing ETags would need no reads, but they are not checksums under every kind of encryption, and do not change when a store's disk rots. Recording the leaders' findings in the register would be quick, but hours out of date, and absent with no cluster.
