# Large deletions travel in each lease, and fill a coordinator's memory

**Open.** A model found it, and the sixth release has it too. It has no test in the repository yet.

**Symptom.** Four open deletions each named 15,000 users in one `IN`, which is within the limits, and 600 slots on two cores took their jobs. Two of three coordinators with 2 GiB died, in both of two runs. With no limit, one reached 5.2 GiB. With 10 users in each deletion, a coordinator took 128 MiB.

**Cause.** Each rewrite's lease carries all open filters. `Outcome.RoughSize` leaves out `Job.Rewrite`, so such a grant counts as about 300 bytes. The door decodes a copy of the conditions for each lease, several MB each, and the session queues those with no account of bytes. A heap profile had 671 of 707 MB there.
By reading, `RoughSize` leaves out cut keys and a slice's staged files too. A worker's budget of memory also seems to leave out the filters.

**A fix that is not built.** Keep the filters as bytes from the leader to the worker, shared by the deletion's number. Count them in `RoughSize`, and bound the bytes of the grants that are on their way, for each door and each session.
