# The catalog at full size

## The questions

One machine's disk holds 50 million files three times over, its page cache holds them all, and it cannot lose power. So these need several machines:

1. Do 10 million files under load lose nothing when one machine, or all three, drop what they have not synced? Three coordinators and a lab answer that.
2. Do 200 million files and a million tables carry 2,000 jobs/s in 8 GiB, past the delete delay, without page cache, and through faults? With 24 GB free on each disk, and 13 GB in one shard, that takes 18 coordinators.
   Each then has only a sixth of the tables, so three more hold a million tables and as many files as fit.
3. What do three coordinators of 8 cores sustain at 20 million files, when the load has cores of its own?
