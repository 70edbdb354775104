# A repeated revocation ended a newer credential of the same name

**Found** by a model that read the code, and shown by another on a secured cluster of six real members.

**How it showed.** Shard 1 missed a revocation. An override then lost that credential, and a new one took its name. A member that remembered the revocation later read shard 1's copies, and both were revoked. An override of shard 1 did the same, when the revocation came back from the store.

**Cause.** Both paths knew the digest, but revoked by name, and a shard's copies can share a name.

**Fix.** A node sends the copies the revoked credential itself, and revokes by name in shard 0 only if it has just read that digest there. From level 2 on, the step that recalls revocations from the store carries digests.

**Cost.** A new field in that step. At level 1 it still carries names, since the second release must apply it alike. There it can still revoke both, and never keeps the old one.

**Test.** `TestScripts/revocation-spares-a-namesake` and `TestScripts/recall-spares-a-namesake`.
