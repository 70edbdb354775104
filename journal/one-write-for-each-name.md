# One write for each name

## The problem

Tamp assumed that two writes of the same bytes to one name are harmless, whichever lands last. So it sent a late upload twice, and repeated a write after a timeout.
Erasure-coded MinIO replaces an object drive by drive, and stops when the client hangs up. An abandoned write then leaves neither version on enough drives.
[That destroyed committed files](bugs/an-abandoned-upload-destroyed-a-file.md) in plain runs of 800 jobs.

## Options

| Option | Outcome |
| --- | --- |
| Let every write that was sent run to its end | Not enough. A killed process, a time limit and a proxy hang up too. |
| Send `If-None-Match: *` with each write | Not built. Some stores refuse or ignore it, and Tamp promises to need no conditional write. |
| After a lost answer, read the object back and commit it if it is there | Not built. A write that was cut off may be readable and yet be on too few drives. |
| Give each try its own name, and commit one that was answered | Chosen. It needs nothing of the store, and adds no request to an upload that is answered in time. |

A write is *in doubt* if all of it may have reached the store, and the store has not said that it has ended: a timeout, a broken connection, or a proxy's 502, 503 or 504.
A request whose body was not all sent cannot be stored, so it is repeated under its name, as is one that the store refused. The store's own 5xx counts as doubt too where another name is cheap, and always on MinIO.

| What is written | After doubt |
| --- | --- |
| A table's file, by a worker, a writer, a repair or a table's restore | Another name under the same lease. The collector sweeps the first as an orphan. The second copy of a late upload has its own name from the start. |
| A part of an upload | [Another number](#parts) |
| The completion of an upload in parts | Another name, to which the server copies the object if it is there with the right checksum. Otherwise the upload starts again. |
| An import's copy of a Hive file | [Another folder](#an-imports-copies) |
| An output that a merger uploaded with its own client | [A copy, whether or not there was doubt](#other-clients-retries) |
| A salvage's copy | Another lease, since its files keep their names |
| Iceberg's manifests, metadata and stand-ins | Another name in the edition's folder |
| Iceberg's manifest list, which is named after its snapshot | Another snapshot |
| A claim, a link, or the manifest of a checkpoint that links wait for | Another turn |
| A checkpoint's piece | Another number, which the manifest records |
| The manifest of any other checkpoint | The checkpoint is given up, and a later link gets one |
| A note, a notice, the announcement of a move, ballast, a probe | Each write has a random ending |

Python gives every retry another name, whatever the failure.

## The chain

A link's name is its place in the chain, so it cannot simply take another. A second spelling of each link would have changed every listing, and members of level 4 could not have read it.
But the chain already survives a leader that dies with a link on its way: the next turn has other names, and outranks the link if it lands late. So a leader in doubt does what its successor would do.
That costs a claim and a few listings, and no new format.

A link used to be copied after 2 s, so that a lost connection did not hold up the chain. It is now given up after 2 s, and its request is left to finish.
In a store that needs 3 s for every write, no link would then ever count. So the limit rises to twice the second longest of the last 16 such writes.

**A wrong guess:** that an abandoned write is harmless if its name is new. Of 600 first writes that were cut off near their commit on four drives, 31 were left listed but unreadable. On 16 drives one was, for a few seconds.
Such a link made every search for the head fail, and before this change a leader that was killed could already leave one. A search now passes over it as damaged, if no later link of its turn shows that it was answered.
A restore cannot tell it from a confirmed link that was lost, so it asks for consent, as it does for any damaged last link.

## Parts

At first a lost answer started the whole upload again, and the eighth ended it. A part that the store answered with its own 5xx was repeated under its number, or a file of a thousand parts would seldom have finished. So one rule was slow, and the other unsafe.

| Option | Outcome |
| --- | --- |
| Repeat the part under its number, and read the object back | Not built. The object may read well and yet be on too few drives. |
| Leave gaps between numbers, and check each part by its MD5, which every server allows | Not built. An MD5 costs about as much CPU as a merge that copies blocks. |
| Number in a row, and after doubt renumber that part and all later ones | Not built. A file of the default size has all its parts in flight at once, so half would be sent again. |
| Leave gaps from the start, with CRC32Cs, except on Amazon's S3 | Chosen. Each part has eight numbers, and a lost answer costs one part. |

Gaps worked on `tamp store`, SeaweedFS, Garage, and MinIO with one drive, with four, and with four and encryption.
AWS's guide says that parts with checksums must be consecutive, and that a repeated part replaces the earlier one. So a server that calls itself `AmazonS3` gets the same number again. That was tested only against a stand-in.
Any other server that refuses gaps costs a process one upload, and from then on doubt restarts an upload there.

## An import's copies

A repeated import must know a file that it has already added, even after a merge has replaced it. The ledger does that by path, which is why a copy had one name.

| Option | Outcome |
| --- | --- |
| Always upload in parts, and have a repeat abort the earlier upload first | Not built. Two imports at once could still both complete. |
| A folder for each try, and a mark in the store that lists the tries | Not built. If a mark is lost, the rows double. |
| A folder for each try, and the ledger also gets the path without that folder | Chosen. It needs level 5, so below that an import makes no copies. |

An empty object beside a copy says that its write was answered. A repeat takes such a copy, so a large import still goes on where it stopped. A copy with no answer stays in the bucket, and keeps a deletion of its rows from being called erased.

## Other clients' retries

**s3fs** repeats a write in three layers. Its own count and botocore's can be set. A stand-in for s3fs passed with those two off, and the real one (2026.9) still wrote a key twice: aiohttp sends a PUT again if its connection breaks. So the body refuses to be read a second time.
pyarrow 25 seemed not to repeat a write, even on a connection that it had used before. That was true only while it sent checksum trailers, so [Python no longer uploads through it](bugs/python-repeated-an-upload-under-its-name.md).

**A Python filesystem of another kind** cannot be seen into. So where the environment has keys too, botocore has the server copy each upload, and the copy is committed. Uploading by botocore alone would have saved that request, and ignored the filesystem that the program gave.

**A merger's own client** cannot be seen at all. So the worker has the server copy each output that neither its task nor its own `s3store` wrote cleanly. Amazon's S3 replaces objects atomically, and needs no copy.

## Writes that keep their name

- Putting back an exact copy of a file, and mending a piece of a checkpoint, write only over an object that is already damaged or missing. If that is cut off, nothing more is lost.
- The first writer of a note also makes one try at its plain name, for members of level 4. The note stands without it.
- The marks of the third release's backups, and the migration's last stamp, each have a second object with a random ending, which this release reads. Earlier releases read exactly one name. If that is not listed, a repeated step must either write it again or leave them with no mark, and it writes it.
- A plain `Put` is repeated after the 5xx of a server that is known to be atomic, since its caller has chosen the name and may have no other. Failing on every store was tried, and would have had programs that follow the last release's manual fail at each of Amazon's routine internal errors. Failing only where MinIO was recognized missed one behind a proxy that hides its headers.
- A writer's own S3 client repeats by its own rules, so [the coordinator commits a copy](#a-writers-own-client). So does a Python filesystem of an unknown kind, and if that alone has the keys, Python refuses the upload, unless the server says that it is Amazon's or `tamp store`'s.

## A writer's own client

Say that a writer's PUT of `a7-0.sst` times out, that its client sends it again and hears success, and that the writer commits. The first request may still be waiting inside the store.

| Option | Outcome |
| --- | --- |
| Read the file before the acknowledgement | No proof. The file is sound until the first request lands, which may be after any check. No S3 call lists or cancels a PUT that is under way. |
| Refuse a file that was written twice | Tamp cannot tell. Both writes have the same bytes, and the store shows only the last. |
| Have writers send `If-None-Match: *` | Worse. On four drives, 600 writes were cut off near their commit and then repeated. With the header, 343 repeats heard that the object exists, and 24 objects could not be read. Without it, every repeat succeeded, and all 600 could. |
| Commit a copy that the coordinator has the store make | Chosen, since nobody else writes the copy's name. It was first rejected because each commit would wait for the store. But a commit can say that it needs no copy, and an atomic store never does. |

That trial also sent each of 600 writes again after its answer, and cut the repeat off. It destroyed no object with or without the header, or with versioning, so it does not show whether either helps in that order.

A resend of such a commit makes other copies, and must still hear that it has committed. Three ways were weighed:

| Option | Outcome |
| --- | --- |
| Derive the copy's name from the original's | Not built. A resend would write that name a second time, which is the fault itself. |
| Log the original names too, and have the catalog compare those | Not built. It needs a level, so nothing would be protected until an upgrade had been finished. |
| Give the result the fingerprint of the one that the writer sent | Chosen. The catalog only compares fingerprints, so it needs no change. |

The node renews the lease before it copies. That shows that the caller owns it, and spares a resend the copy of an original that has since been swept. If an original is missing, the node ends the lease before it says so, since an earlier try may still be on its way to the shard.

The sixth release's client says nothing, so all its plain files are copied. In one run each of its `tamp-lab bench burst --store minio --jobs 600`, on three busy cores, that halved the rate: 12.6 jobs a second against 25.7.

## Cost

A spare copy stays until the next sweep of the whole folder. Python sends a file of up to 5 GiB in one request, so one lost answer sends all of it again.
