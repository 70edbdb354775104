# Calling a deletion erased

## The problem

A deletion was called *erased* once the collector's deletes of its files had been accepted. Tests of the real programs, by a model, found the rows afterwards in three places:

| Where | What was seen |
| --- | --- |
| Old versions in a bucket with versioning or object lock | MinIO still served 40,332 rows of the erased user. |
| An imported file that a copy of the bucket had kept | After a move to that copy, the file was there and the deletion said *gone*. |
| The chain | The erased key was a file's first key, and was in two links 20 s later. A request's description stayed for 256 deletions. |

They have one cause: the word was inferred from what Tamp had done, and not from what the store had.

## The design

`internal/core/catalog/erased.go` has one list of *holders*. A deletion is erased only if none holds, and the last holder is a search of the store.
The leader makes that search once, and logs the result with a mark of the store. A move, a cold start, a recovery or a noticed rollback changes the mark, and so brings another search.
[Package erasure](../internal/chores/erasure/erasure.go) has the steps.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| When to ask the store | At each listing of deletions | Not built. Waiting for a deletion polls that listing, which would then list a table's folder each time, and wait whenever the store is down. |
| | Once, by the leader, with the result logged | Chosen. A listing costs what it did. |
| A versioned bucket | Delete by version id | Not built. It takes away the protection for which the operator turned versioning on, and object lock refuses it. |
| | Name the versions as the holder | Chosen. Such a deletion is never erased, even after a lifecycle rule has expired the versions. |
| Released files | Keep every released path for good | Not built. It is a new list without bound. |
| | List the import's folder, and look each object up in the ledger | Chosen. The ledger already has a hash of every imported path, so a table needs only one more string. |
| The request's values | Keep a hash | Rejected. Anyone can test a guess of an email address against it. |
| | Forget the description when the deletion is done | Rejected. A restore of an earlier backup names the deletions that it undoes, so that they can be repeated. |
| | Forget it once the files have gone | Chosen. By then no restore can bring the rows back. But the backups that were made meanwhile have the description, so erasure takes a second round of backups. |
| The chain | Write a checkpoint, and trim | Not enough. A checkpoint uploads whole segments, and a segment keeps a freed record for as long as any other item in it is live. |
| | Have the leader clean its segments first | Not enough. The next leader would upload its own. |
| | Have every replica rewrite all its segments | Chosen. The mark is in each replica's manifest, so it outlasts a restart. A leader says in each cut how far it has come, and a checkpoint from one that is behind takes the erasure back. |

## Cost

- With the default backups, erasure takes about two days where it took one.
- A purge rewrites the shard's catalog on every replica, and its next checkpoint shares no piece. Purges are a delete delay apart (at most an hour), and further if that is needed to average 256 KiB/s. This was not measured on a large catalog.
- Nothing is added to a commit. The search takes a listing of the table's folder, of the chain, and of any import's folder.

## What is left

See [the known issues](../docs/known-issues.md#what-the-fixes-leave).
