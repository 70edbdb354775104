# Reading sessions on a beat

**Decision.** Under a steady load a node reads all its sessions together, twice in each beat of 10 ms. Its leaders cut, and its log syncs, once every member's part of the beat has come.
A coordinator that is not nearly idle keeps two processors.

**Problem.** At `cycle --ship --rate 500 --clients 600` the three coordinators used 5,800 to 6,600 µs for each job, against about 470 flat out. Half of a profile was gRPC, sockets and waking threads.
