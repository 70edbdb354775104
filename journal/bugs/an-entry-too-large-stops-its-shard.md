# One log entry that was too large stopped its shard

**Found by** a model that tested limits on real processes.

**How it showed.** A purge of 20 runs with 2 MiB of metadata each, or 32 renewals padded with an unknown field, left the shard committing nothing.
The purge came back after every restart.

**Cause.** Each source of commands limited itself, or forgot to. The entry passed the 16 MiB that members accept in a message, so no follower stored it,
while heartbeats kept its leader in place.

**Fix.**

- `leader.fit` bounds every entry to 8 MiB. What does not fit goes first in the next, and a command that fits no entry is refused.
- The transport sends a larger parcel in pieces. So an entry that is already in a log reaches the followers once they are upgraded, and so does a large report.
- A round of a merge has at most 8,192 parts and 4 MiB. Cuts go on in later rounds, in key order. Packs that free tombstones go first, and the next purge takes the rest.
- A door drops unknown fields from calls on leases.

Limiting the runs of a purge was rejected: a tombstone can go only in a merge that holds every older run.

**Cost.** One more pass over the sizes of an entry's commands, and of a parcel.

**Tests.** `TestNoEntryPassesTheLimitWhateverWaits`, `TestAMessageOfAnySizeArrives`, `TestAPurgeOfMuchMetadataGoesInBoundedRoundsAndEnds`,
`TestARoundHasABoundedNumberOfParts`, `TestUnknownFieldsOfCallsOnLeasesAreNotKept`.
