# MinIO's restart hides abandoned uploads (open)

**Found** by a model, on a real MinIO. An upload in parts from before its restart was still there after 100 s. With no restart it went in 11 s.

**Cause.** MinIO lists a bucket's uploads from memory. After a restart it shows an earlier one only to whoever names its whole key.

**Why it is open.** The collector knows a dead writer's prefix, and not the name that the writer chose. A writer may choose any name, and need tell Tamp nothing before its commit, so no request of the collector's can find it. MinIO's own expiry removes such parts.

**Test.** `TestKnownBugMinIOsRestartHidesAnAbandonedUpload` is expected to fail.
