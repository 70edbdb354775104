# Listings without messages

**Problem.** `cycle --tables 1 --cells 1` did 6,000 jobs/s with its 1,000 listings a second, and 27,500 without. Each listing is the whole cell.

**How large is the cell?** The first suspect was the policy. It is the workload: 600 running jobs alone hold 6,000 runs, and 1,200 writers outrun 600 slots.
With five listings a second the cell grew from 18,000 runs to 127,000 in 5 s, and then drained to 609. With 1,000 it stayed between 1,000 and 13,000, because listing
slowed the writers too. So the lab asks for several million files a second, and more as listing gets cheaper. No encoding makes that free.

**Where the time went.** Listing took 79% of the lab's CPU and 58% of a node's, and about half of that was allocation. The node unpacked each run into messages only to marshal
them, and the generated decoder made seven objects for each file. The lab's own checks were under 2%.

| Option | |
| --- | --- |
| Have the lab follow changes | A lighter workload; and the cell turns over between one client's listings |
| Cache a version's bytes on the node | By estimate a version serves only three listings on each node, and the client's share stays |
| **Encode from packed runs, and decode into blocks** | Two pieces of code that know the field numbers |

Only the last was built. In-process readers decode the same bytes, so every catalog test and simulated seed checks the encoder. A fuzz test holds the decoder
to the generated one, to which it leaves any run with a field that it does not know.

Alternating runs on 16 cores of a busy machine:

| | Before | After |
| --- | --- | --- |
| Jobs/s, the change alone on ef66c3e | 4,380 / 3,910 / 2,891 | 11,040 / 17,388 / 17,789 |
| Jobs/s, ea55455 against 91788c3 | 15,906 / 11,812 / 14,493 | 19,576 / 23,969 / 24,134 |
| Listing p99 in those, ms | 479 / 518 / 537 | 174 / 144 / 170 |

The two rows are of different minutes, and the second has cheaper commits and pooled buffers on both sides. Without listings, one run of 91788c3 did 39,154.

**Cost.** A run keeps the memory of its whole part alive. A follower would have kept a part for each long-lived run, so it copies the runs of each change.
