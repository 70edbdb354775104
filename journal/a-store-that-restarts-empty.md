# A store that restarts empty

A server that restarts without its disk looks like the cluster's store to a writer. The cluster finds out at its next look, within 5 s, and acknowledges commits until then. MinIO refuses such an upload, since the bucket is gone. `tamp store` makes its bucket at each start, and so took it.

| Option | Outcome |
| --- | --- |
| A writer looks for a known object on each new connection | Not built. It needs a new kind of object, leave for writers to read the chain's folder, and a way to see pyarrow's connections. It does nothing for a writer with its own S3 client. |
| A writer names such an object in a header, and `tamp store` checks it | Not built, for the last of those reasons. |
| Coordinators keep a connection open, and look as soon as it breaks | Not built. The gap closes only if commits wait for that look, and real stores close idle connections all the time. |
| `tamp store` makes no bucket until `tamp init` asks | Not built. Programs that copy into a new store, or upload before the init, would break. |
| **A new bucket keeps tables' files waiting** | Chosen. It covers every writer, and costs no request. |

The wait ends when an init or a move checks the store, or a checkpoint arrives, and otherwise after 30 s, when a default store lease must have ended. A plain link does not end it, since a running cluster writes one into the empty store just before it notices. A tool that copies a bucket into a new store waits up to 30 s once.

An upload that lands after the wait is still in the wrong store. That showed [a larger hole](bugs/an-upload-to-a-wrong-store-was-committed-later.md), which is closed for every kind of store.

**What is left.** Another server that makes buckets by itself, and a name that comes to lead to an old copy, still take uploads for up to 5 or 12 s. So does a `tamp store` that restarts twice on the same empty folder within those seconds.
