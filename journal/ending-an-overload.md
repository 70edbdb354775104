# Ending an overload

## The problem

After an overload, writers crawled for over a minute beside an idle cluster. A node tells a session's throttled calls to return 5 ms apart,
up to a minute ahead, so that a crowd cannot keep a leader busy with refusals. Nothing recalled them.

## Options

| Option | Verdict |
| --- | --- |
| Cap the wait at 2 s | It ended the crawl in one trial. But under a lasting refusal, a client that does not pace itself would send its whole crowd every 2 s. |
| The node holds refusals back until there is room | Not built. Clients send overdue calls again, and the node would hold every waiter. |
| **The refusal says which part of its wait is only spacing** | Chosen. The Go client already paces retries, at 80 a second and two more for each success, so it leaves that part out. Other clients wait as before. |

That alone puts a briefly throttled table behind every call of one that stays full. So tables take turns, and a success first lets its own table go.
Turns in order of arrival failed the test with 2,000 full tables. Every other turn now goes to the table that was most lately refused for the first time.

## Figures

`scale --nodes 1 --replicas 1 --clients 6 --files 3000000 --big-files 300000 --tables 15000 --rate 20000 --duration 12s`, metadata only, on 8 cores, in three alternating runs.

| | Before | After |
| --- | --- | --- |
| Time for 252,500 jobs | 111 to 123 s | 34 to 40 s |
| The slowest ingest | 106 to 119 s | 30 to 32 s |

The one shard now runs at its own limit, 6,000 to 8,000 jobs/s, until the work ends.
