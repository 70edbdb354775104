# Failure at peak

**Decision (stands).** A client whose node is silent pings up to four others, and goes to one that answers. [Performance](../docs/performance.md#failure-at-peak) has the method and today's figures.

## The problem

At 80% of the highest rate, a killed leader could hardly be told from the control, and a frozen one stalled commits for 0.4 to 0.6 s. A lost zone was the worst by far: a commit took 1.6 to 2.3 s in three runs of six.

Those times were close to sums of the client's limits, 750 and 1,500 ms. A client pinged only the next node in its list, and went there even if it had not answered. With two nodes of six silent, that is the other one for a fifth of the clients that must move.

Beside a frozen leader, a job's start took up to 1.1 s though no commit took over 0.6 s. The guess was a job that had been granted through the frozen node to a worker with only polls waiting, which bore 750 ms of silence.

## The changes

Old and new alternated, four times each. The figures are the slowest of each run, in milliseconds.

| Change | What it should move | Before | After |
| --- | --- | --- | --- |
| Ping further nodes if the next does not answer within 50 ms, and go to one that does | Commits beside a lost zone | 2,405; 2,066; 1,581; 469 | 1,311; 1,723; 468; 494 |
| | Starts there | 2,482; 2,094; 1,637; 1,687 | 1,063; 1,748; 996; 955 |
| | Listings there | 2,951; 1,064; 960; 1,122 | 2,239; 1,117; 1,007; 1,030 |
| A worker that only polls leaves after 450 ms, if another node is prompt | Starts beside a frozen leader | 579; 952; 454; 853 | 553; 466; 492; 430 |

Both were measured together, so the starts beside a lost zone owe something to each. The ranges overlap, and four runs prove little. The scripted tests in `client/lostzone_test.go` show each gain exactly.

## What is left

- **Commits of 1.3 to 1.7 s remain.** The likely cause is that a client which has lately seen 400 ms of silence bears 1.5 s, and at this load the control has such gaps. That rule keeps overloaded nodes from passing their clients round, so it was left alone. The members had [such a rule too](bugs/one-short-pause-put-off-a-failover.md), and both have since been narrowed.
- **A listing takes about 1 s beside a lost zone,** against 0.5 s beside a frozen leader of three. The likely cause is a listing that is relayed to a silent member, whose connection is given up after a second. It was not traced.
- **A frozen leader's 400 ms** is the election timeout of 325 ms and a little more. A shorter one was not tried, since the control's own slowest commit takes 140 to 390 ms.
