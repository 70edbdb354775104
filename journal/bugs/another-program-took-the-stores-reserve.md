# Another program took the local store's reserve

**Found by** a model. Beside a program that kept writing to the full disk, 957 to 2,246 of 3,500 deletes were refused.

**Cause.** The store used its reserve by deleting a piece of it, and then writing. The other program took the room in between. Each start also deleted the whole reserve, to make it again.

**Fix.** A piece is an empty file with room set aside, and [is now renamed to be the next segment](../../internal/dev/store/smalldb/reserve.go). A start keeps the pieces. The lowest layer has a tombstone for every object, and nothing else may use it. A delete no longer fails for the sake of a put in the same frame.

**Left.** Where a file system cannot set room aside, as on macOS, a piece is still freed before it is used. A restart gives up the rest of a piece that was partly used.

**Test.** `TestEveryDeleteWorksBesideAProgramThatTakesAllFreeRoom`.
