# More nodes, on one machine

**Problem.** Every door talks to every shard, so the links grow with the square of the nodes, and each carries smaller batches. If that cost
grew fast, nine coordinators would do little more than three. Three more requests for separate machines were turned away (for 4, 2 and 2).

| Option | What it shows |
| --- | --- |
| Nine nodes that share all the cores | The machine. Three nodes can already use most of it. |
| **One core for each node, with load added in step** | The CPU that a job costs as the cluster grows. Nothing of a network, of separate disks or of 8-core nodes. |

[The rates](../docs/scaling.md#more-nodes-on-one-machine) of nine nodes were 1.9 and 2.2 times those of three on `cycle`, and 2.0 and 2.8 times on `commit`.
A first, profiled round, with half the slots and shorter runs, gave 2.2 and 2.3. In it each lab used at most 1.7 cores, so three had room in their seven.

| Share of the coordinators' CPU on `cycle`, in that round | 3 nodes | 9 nodes |
| --- | --- | --- |
| Applying entries | 46% | 40% |
| System calls | 10% | 15% |
| gRPC's writers, with their system calls | 4% | 8% |
| CPU for each job | 102 µs | 139 µs |

So the smaller batches are real, but system calls are only about 10 µs of the 37 that a job gained. The apply does the same work at any size,
on three replicas, and it rose from 47 to 55 µs. That suggests the shared caches and memory, which separate machines would not have.
It is a guess: the control, three separate clusters of three on the same nine cores, was not run. We changed nothing in the design on this evidence.

**A surprise.** Three nodes of one core each did 27,000 to 29,000 jobs/s on `cycle`, and three of three cores only 50,000. A job was cheapest on one core, at 79 to 97 µs against 118.
