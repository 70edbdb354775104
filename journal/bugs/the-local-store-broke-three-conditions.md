# The local store broke three of S3's conditions

**Found by** a model, with other S3 clients. Tamp sends none of these requests. [One file](../../internal/dev/store/conditions.go) has the fixes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A copy with `If-None-Match: *` overwrote its target. | versitygw drops a condition on a copy's target. | Such a copy is refused. | `TestAConditionOnACopysTargetIsRefused` |
| A PUT with `If-Match` and a delete both succeeded, and the object was there. | The store's own delete took no lock of versitygw's, and fell between the check and the link. | Deletes wait for such a write, once its body has arrived. | `TestAPutWithIfMatchBringsBackNoDeletedObject` |
| A GET gave one version's bytes under another's ETag. | versitygw reads the ETag by the file's name, and opens the file later. | A read is repeated if its name led to another file meanwhile. | `TestAReadThatAnOverwriteOverlapsIsRepeated` |

**Cost.** Four more system calls for each read of a file that the front passes on.
