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
A request whose body was not all sent cannot be stored, so it is repeated under its name, as is one that the store refused. Where another name is cheap, the store's own 5xx counts as doubt too.

| What is written | After doubt |
| --- | --- |
| A table's file, by a worker, a writer, a repair or a table's restore | Another name under the same lease. The collector sweeps the first as an orphan. The second copy of a late upload has its own name from the start. |
| An upload in parts | It starts again under another name. A part cannot take another number, since S3 wants consecutive ones with checksums. A part that the store answered with its own 5xx is sent again, or a file of a thousand parts would seldom finish. |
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

## Writes that keep their name

- An import names its copies of files with Hive's partition columns after their originals, so that it can be repeated. If it is repeated while its last write is still on the way, the two can race. The original stays.
- Putting back an exact copy of a file, and mending a piece of a checkpoint, write only over an object that is already damaged or missing. If that is cut off, nothing more is lost.
- The first writer of a note also makes one try at its plain name, for members of level 4. The note stands without it.
- The marks that the third release's backups and the migration from it need have names that those releases read. They are repeated only when the whole step is.
- A merger that uploads by itself, and a Python filesystem other than pyarrow's `S3FileSystem`, repeat writes by their own rules.

## Cost

A spare copy stays until the next sweep of the whole folder. An upload in parts sends all its parts again after a lost answer, so it cannot finish in a store that loses every other answer, as it used to.
