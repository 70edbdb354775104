# Which runs to merge

**Overturned** by [numbered tiers, and merges in parts](choosing-merges.md).

**Problem.** The planner must pick adjacent runs "of similar size" while looking at a bounded
neighbourhood, since cost per job may not grow with the cell. A poor rule either rewrites the same
bytes again and again, or leaves so many runs that reads slow down.

**Method.** One cell, fan-in 10, 10,000 ingests of one run each with log-normal sizes (σ below), all
possible jobs run after each ingest, in the dispatcher's test rig. Cells give bytes rewritten per byte
ingested, then the mean number of live runs. One seed each. The rules were swapped by a throwaway patch.

A stretch that reaches 40 runs with no similar ten is *under pressure* and merges anyway.

| Similar means | Under pressure, take | σ = 0 | σ = 0.3 | σ = 1 | σ = 2 |
| --- | --- | --- | --- | --- | --- |
| anything | | 556, 5 | 555, 5 | 550, 5 | 521, 5 |
| largest ≤ 4 × smallest | the smallest ten | 4.0, 18 | 41.3, 33 | 35.5, 35 | 33.3, 35 |
| largest ≤ 2 × mean | the smallest ten | 4.5, 12 | 3.8, 24 | 41.4, 35 | 31.3, 35 |
| largest ≤ 3 × mean | the smallest ten | 5.2, 10 | 4.7, 11 | 17.7, 32 | 27.9, 34 |
| largest ≤ 2 × mean | the most even ten | 4.5, 12 | 3.8, 26 | 5.8, 35 | 6.2, 35 |
| **largest ≤ 3 × mean** | **the most even ten** | 5.2, 10 | 4.7, 11 | 4.8, 32 | 6.8, 34 |
| largest ≤ 4 × mean | the most even ten | 5.8, 9 | 5.3, 10 | 5.0, 12 | 5.7, 31 |
| largest ≤ 5 × mean | the most even ten | 8.8, 9 | 6.5, 9 | 6.7, 9 | 5.9, 20 |

**Wrong guess.** The first version took the smallest ten under pressure, as the cheapest job. It
passed every test with even sizes. With skewed sizes, small runs get stranded between large ones and
fill the stretch, the cheapest ten are then always the newest, and the same tail is rewritten for every
nine ingests: 41 times in all. The pressure rule mattered far more than the similarity rule.

**Choice.** Three times the mean, and the most even ten under pressure. Four times the mean is about as
good; three rewrites less when sizes are even, which is what writers with a flush threshold produce.

**Cost.** Oldest-first with a loose rule mixes tiers in a backfill: 1,000 equal runs end as up to ten
runs instead of one, and the quiet-time trigger finishes the cell.

A fan-in of 2 has many more tiers. With pressure at 32 runs it rewrote each byte 60 times (σ = 1); at
80 runs, 25 times, near the 23 that growth by half allows. So the limit rises as the fan-in falls.
