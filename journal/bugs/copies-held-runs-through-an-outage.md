# Copies out of packs hold runs through an outage of the workers (open)

**Found by** a model, as it measured how a backlog drains with packs.

**How it shows.** Workers return after 20 quiet times, and the backlog falls by half as soon as without packs. But the rest stays for several seconds more. In a test, a cell that was written every half quiet time takes about 40 jobs, where one or two would do.

**Cause.** A packed run that is due is copied out unless a merge is waiting in its cell. In a slowly written cell the first runs fall due before a block has filled, so each gets a job, though no worker is there to take it.
Those jobs hold their runs, so the cell's merges cannot take them. Once workers return, they wait behind the table's other copies.

**A fix that was measured, and is not yet in the code.** Start no copy in a cell whose quiet merge is still to come, while a job of its table has waited a second for a slot. It is one condition in `Dispatcher.MayMerge`.

Each flush gave every table one file, 2.5 times a second. Most went into three cells, and the rest into cells of their own. The quiet time was 1 s, and one worker of 40 slots was away for 20 s, on a store 40 ms away. Writers went on throughout.
Each figure is the time in which the backlog lost three quarters of what it had gained, in three runs that alternated with the sixth release's. The tables' counts of rows were right in all.

| Tables; files in cells of their own | Backlog, in runs | Without packs | With packs and that fix | With packs, at be3313b1 |
| --- | --- | --- | --- | --- |
| 20; 10% | 970 | 0.6 s | 0.4 to 0.5 s | 2.9 to 4.5 s |
| 200; 10% | 9,700 | 1.5 to 1.6 s | 1.8; 2.7; 7.8 s | It went on growing |
| 100; 40% | 3,200 | 0.9 to 1.0 s | 1.0; 7.9; 9.1 s | It went on growing |

So the aim of twice the time without packs is met for half of the backlog in every run, but for three quarters of it in only six of nine.
In one run of nearly the last row's load on a busy machine, the backlog stood near 2,100 of its 3,800 runs for 6 s without the fix, and near 850 to 1,450 with it, in two runs. Its usual level is about 850.

**What is left after that fix** was not traced. The likely cause is the copies that start in the outage's first second or two, which is long beside a quiet time of 1 s. Giving a copy the first turn once a merge waits for its run would test that.

**Test.** `TestKnownBugRunsThatComeInAnOutageAreHeldForCopies`.
