# Large deletions make every result of a wide worker late

**Open.** A model found it, in 4 runs of 4. The sixth release stalls under the same load for 10 s or more at a time, but goes on.

**How it shows.** Six tables each had four open deletions of 15,000 values, and one worker had 600 slots on two cores. After the first 20 s no job committed, for the 73 s that were watched. With 128 slots the deletions ended in 55 s.

**The likely cause,** from a dump of the worker's goroutines. [Each lease carries its table's filters](large-deletions-travel-in-each-lease.md), and the worker took in about 45 leases a second. So a lease had ended before it left the stream's queue, and its slot then got another at the back of that queue.

**What to try.** Send each filter once in a session. No fix was tried, and no test shows this bug yet.
