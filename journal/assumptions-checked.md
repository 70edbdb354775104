# What the code assumes of S3, Iceberg and Kubernetes

Tamp has run on no cloud, with few engines, and in no container. So a model that wrote none of the code read it against the makers' documents. "Shown" means on a mock. The rest is only read.
The reading found nothing that loses data or gives a wrong answer. It missed two wrong answers that tests with real engines found: see plans and repeated appends, below.

## S3

The document is AWS's API reference, as the comments of aws-sdk-go-v2's `service/s3` 1.109.1 carry it, with that SDK's list of throttling codes. The code is `s3store`, and the Python package's retries.

| Checked | Found |
| --- | --- |
| Conditional writes | None is sent. |
| Listings | Order, short pages, escaped keys and a 200 with broken XML are allowed for. Directory buckets have no order, and the manual rules them out. |
| Batch deletes | At most 1,000 keys, with the required MD5. Each key's answer is read. |
| Uploads in parts | Parts are over 5 MB, at most 10,000, and in order. An error inside a 200 is read. The checksum's type is the same at the start and the end. |
| Listing uploads | Both markers are followed, and the key's is unescaped. |
| Copies | One request takes at most 5 GB. An error inside a 200 is read, and the copy is looked up. |
| Checksums | All ten algorithms are known. With KMS, reading one needs `kms:Decrypt`, as the guide says. |

| Mismatch | What was done |
| --- | --- |
| The SDK waits out `ThrottlingException`, which is KMS's code. With status 400, Go and Python both gave up at once. Users also report `SlowDown` for the same cause, so S3 may seldom send it. | Shown, and fixed: `TestEachRefusalIsWaitedOutRepeatedOrFinal`, whose cases Python shares |
| `TokenRefreshRequired` did not renew the keys in Go. | Shown, and fixed: `TestAReadGoesOnWithNewKeysOnceTheOldHaveLostTheirRights` |
| Without `ListBucket`, a missing object is a 403. The Iceberg catalog looks for lost manifests, and the guide gave it no actions. | The guide has them. |
| A new bucket may answer 307 while its name spreads. Tamp follows no redirect, and reports the code. | Left. The manual's examples give a region's own endpoint. |

## Iceberg

The documents are `format/spec.md` and `open-api/rest-catalog-open-api.yaml` of apache/iceberg at f7ea01160a, with its Java client's handling of errors. The code is `internal/iceberg`.

| Checked | Found |
| --- | --- |
| A table's metadata, snapshots and references | Every field that version 2 requires is there. |
| Manifests and their lists | The required fields, their ids and the six entries of the header agree. Entries are "existing", so they carry their sequence numbers. |
| Bounds | None is a NaN, a lower zero is negative, and a cut upper bound is raised. |
| Partitions | Hours, days, months and years count from 1970, rounding down. |
| Plans | A completed one has its id, and each file its seven required fields. |
| A commit's status | Java takes 409 for "not made", and 500 and 503 for "unknown". Unknown updates and requirements get the required 400. |
| Snapshots' summaries | The keys that Java and Spark's batch writer add to a plain append are taken. |

| Mismatch | What was done |
| --- | --- |
| Requirements on the head of `main`, the schema's id and the like are not checked. | Left, on purpose: merges move the head all the time. The manual says that appends never conflict. A new schema must contain the present one instead. |
| A plan need not name its snapshot, but Tamp demands that. | On purpose. pyiceberg named none, and read the newest files by the columns of its older load. |
| A repeated append that was refused before it had been looked up got 400 or 404, which engines take for "not made". | Fixed: `TestAnAppendThatCannotBeLookedUpIsNotSaidToHaveFailed` |
| A negative decimal's bound has 16 bytes, not the fewest. | Left, on purpose, since polars loses the sign otherwise. |
| A namespace never gives 404 or 409, and a staged table exists at once. | Left. Namespaces are only parts of names, and the manual tells of the empty table. |
| Java's `encodeString` makes a space a `+`, and only lately have paths had an encoder of their own. Tamp reads a `+` as itself, so an older client would ask for the wrong name. | The manual says to keep spaces out of names. |

## Kubernetes

The documents are the pages on StatefulSets, disruptions, probes and feature gates, the changelog of 1.34, the StatefulSet controller's source, and Helm's page on hooks. All but the first were read as excerpts, some in others' copies. The code is the chart.

| Checked | Found |
| --- | --- |
| Probes | The kubelet does not verify a certificate, so the cluster's own authority will do. |
| Versions | Ordinals that start at 1 are stable from 1.31. Pods get their node's zone by default from 1.35. |
| Hooks | With `--wait`, one runs only after the pods are ready, so init is rightly a plain Job. |
| Secrets | Each is a whole folder with no `subPath`, so changes arrive. Nodes read the files again, and do not wait for a notice. |

| Mismatch | What was done |
| --- | --- |
| With `podManagementPolicy: Parallel`, an update ignored `minReadySeconds` until 1.34, which is the release that the chart's test uses. On 1.31 to 1.33, all three addresses can change within a name server's cache time. | The manual says so. The other policy would never start, since no member is ready alone. It costs only time. |
| An update is not bound by the disruption budget, and may stop the last pod while an earlier one is down. | The manual says to upgrade with every member up. |
