# Pacing by the share that is refused

## The problem

A store that answered a random 2% of requests with `SlowDown` cut a busy table's merging from 250 files a second to 20. The same 2% as internal errors cost nothing.
Each refusal cut the rate by a fifth, and each calm quarter of a second gave back 3%. Those balance at about one refusal in two seconds, whatever the store could take.

## The limit

With no pacing, a share p of refusals costs each caller p retries and their pauses. Eight callers of a store that answers in 20 ms then make about 380 requests a second at 2%, in place of 400.

## Options

These ran in virtual time, in `s3store/refusals_test.go`. The first two columns have random refusals and eight callers. The others have 64 callers and a real limit of 300 a second. Ranges are of three runs.

| | 2% refused: requests/s | 30% | One process: requests/s, and share refused | Eight processes |
| --- | --- | --- | --- | --- |
| Cut at any refusal | 27 | 7 | 289, 2% | 300, 2% |
| Tolerate 5%, and for good any share that four cuts did not lower | 380 | 156 | 300, 4% | 300, 31% |
| Forget that share within a few cuts, and learn it only from a fall to a quarter within eight | 380 | 144 to 162 | 300, 3% | 300, 12% |
| **Forget it slowly, and learn it from a fall to 30% of the highest rate with that share** | 380 | 118 to 134 | 300, 3 to 4% | 300, 12% |

The third row lost where a limit and a random 20% came together: one process got 59 to 227 a second. The chosen one gets 206 to 256.

**A wrong guess:** that a process can tell random refusals from a limit by watching its own cuts. Beside seven others, its own cut changes the share too little to see. Processes drift apart, the slowest takes the limit for noise, and the share that is refused rises.
That costs retries and no throughput, and the tolerated share is capped. So the rule asks for a large fall, and does not try to be sure.

**Deletes** must give way to other processes' writes, which looks just like noise. So they learn no share, and cut after two refusals that are close together. With the writers' threshold they took 68% of a limit that one writing process wanted too. They now take 10 to 31%, and took 12% before.
At a random 2% they still make about 150 requests a second. A batch counts by the share of its keys that were refused.

## On real processes

`tamp-lab bench day --trouble slow-downs --tables 1 --files-per-s 250 --duration 60s --worker-processes 2 --listings 5` ran once for each build, side by side on a busy machine. These are of the part with 2% refused.

| | Files retired a second | An ingest's median | Runs that a read met, at most |
| --- | --- | --- | --- |
| d11e688a | 106 | 19 s | 793, and 7,630 afterwards |
| With this change | 249 | 45 ms | 200 |

## The cost

At a real limit, 4 to 12% of requests are refused, where 2% were.
