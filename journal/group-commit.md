# Group commit

**What others taught.** PostgreSQL, MySQL and RocksDB all take whoever is waiting when the last flush ends,
and their optional delays default to zero. FoundationDB and RocksDB cap a batch in bytes. TigerBeetle shows that one
core can keep up if batches are large and the apply is cheap. Nomad plans against an optimistic view while
earlier plans replicate. At 500 jobs/s over 4,000 tables, a batch holds about one job for each table, so splitting by
table saves nothing unless the tables' shares ride one write.

**Choice.**

- No timer. An entry leaves as soon as the one before it has committed, and *before* that one is applied,
  so the apply overlaps the next syncs. Grants in flight are held as tentative reservations.
- An entry is a flat list of commands. Nothing reads between two of them, so each table's share is atomic
  without any structure of its own, and its version rises once.
- A slot sends its result and its next poll together. Both ride one entry, and a job costs one durable
  round trip instead of two. This needed no new call, only pipelining.
- Admission measures the queue in entries' worth, not in waiting time. A limit of, say, 250 ms would refuse
  every ingest for ever on a disk whose sync takes 300 ms.
