# A job was made of a run with a flipped bit (partly open)

**Found by** a model that flipped one bit in the heap of a real member. 5179be2 does the same.

**How it showed.** A name in the leader became that of another live file. A worker that checks no checksum merged that file, the followers committed the result by its counts, and the true input was deleted.

**Cause.** A job's inputs were read without their page's check, on the belief that every replica judges the result by its own copy. That holds only for files with digests.

**Fix.** The pages and the slab that hold a job's or a merge's inputs are checked when it is made. The node exits there, before any worker hears of the job.

**Test.** `TestNoJobIsMadeOfARunWithAFlippedBit`.

**Still open.** A model that tried the fix flipped the bit in a job that was then handed back and granted again, with the same loss. It did not show with a grant 8 or 30 s after the flip.
A sum of each job's own inputs was not tried. `TestKnownBugAJobThatWaitsIsGrantedAgainWithAFlippedBit`.
