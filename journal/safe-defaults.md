# Warnings that became defaults

**Decision, which stands.** Where a caveat in the docs was all that prevented a loss, the command now refuses, or takes the safe course by default.

A caveat in the docs protects only those who read it. Each was reread with one question: what happens to someone who types the shortest command?

| The caveat | What the default did | Now |
| --- | --- | --- |
| After a restore, a credential revoked since the backup is valid again | Let its holder in | The restore revokes them all unless told to keep them, and `tamp init` asks which |
| An override can lose a revocation | Let its holder in | It suspends them all, until `tamp credential resume` |
| Pause deleting before an export | Printed a note, under a manifest whose files could go in 10 minutes | It refuses without `--unpaused` |
| None: a dropped table's pause ends | Dropping an exported table from the old cluster deleted the new one's files | The drop is refused until deleting is resumed. The apply checks, since a check at the door could race a pause. |
| Never resume an exported table | `tamp resume --all --deleting`, which the runbook gives after every override, resumed it | The export marks the table, and the apply refuses to resume its deleting. `--all` passes it by. Remembering who paused it was the other option, but an operator's pause before an export looks like any other. |
| An exported backup holds its files only until it expires | A running cluster deleted them a day later | The export marks the backup as a restore does |
| `config set --store-endpoint` moves no file | Pointed at a store without its backups, the cluster took them for deleted. Changed back, it listed them as complete, though they held nothing. | The command first looks for every live file and the newest backup |
| `backup delete` takes a cluster's id | Deleted all of a running cluster's backups at once, where a drill has the operator pick between two ids | It needs `--yes` |
| A path is imported once, so check the store first | Made a wrong size permanent | It checks |
| A merger program has the store's keys | One that logs its environment showed them to every reader, in `tamp jobs` | It has no `AWS_` variable |
| Tamp refuses a credential's file that all can read | The Python package did not | It does |

Revoking from the command, just after the restore, needed no new field. But the cluster would serve the old credentials meanwhile, which is time enough to make another. So the choice is in the genesis.

The override was at first left alone, since revoking everything makes every worker exit just as the cluster comes back. A suspended credential is "unavailable", so workers wait.
It also needs no choice at the time of the override, which would have had to reach whichever member leads next. And in a shard that only keeps copies, revoking would have spread
to the whole cluster at shard 0's next outage. Resuming is creating the same credential again, so there is no new call.

`--no-sync` and `--insecure` are off by default and say what they cost.

## What the libraries' source showed

| Assumption | Found |
| --- | --- |
| minio-go reaches the endpoint that it is given | For AWS it goes to a dual-stack host instead, which is now turned off. For a region that its table lacks it goes to us-east-1, and nothing here prevents that. |
| The region may be left out if the endpoint shows it | True in Go. Python signed for us-east-1, and now reads the endpoint too. |
| gRPC dials directly | It obeys `HTTPS_PROXY`. Members already opt out, and the client's page now says so. |
| A Pebble sstable has each key once | Not if its engine had snapshots. The merge refuses such a file by name, and does not pick a value. |
| Pebble takes zeros after a write-ahead file's records for its end | Only in the newest file. An older one ends at its trailer, and a boot flushes what it replayed before it makes another file, so a second power cut finds no damage. A test cuts the power at each step of a boot. |
| gRPC sets its limit on unacknowledged bytes before a handshake wraps the socket | True. A wrapped socket does keep its read buffer while idle, which a bare one gives back. |
| versitygw reads an object's type and checksums only through its attribute store | True, and it uses those two names. |
| parquet-go decodes rightly or fails | [It does not](parquet-schemas.md#what-a-check-of-parquet-go-found). |
| parquet-go's limits are out of reach | 32,767 row groups of 32 MiB are a terabyte. Past 255 levels of nesting it panics, which fails only that attempt. |
