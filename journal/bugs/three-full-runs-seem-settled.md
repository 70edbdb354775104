# The simulator took a cell for settled while its only cutter was busy

**Found by** the simulator, in seed 18065288 of the previous release. A model traced it.

**How it showed.** A cell ended with three full runs of 600 bytes, against promise 14.

**Cause.** It was in the simulator. The one worker that honours cuts was still at a job that had been cancelled, and so asked for no other. Full runs count in no backlog,
so nothing seemed left to do. The leader had the cell on offer for a cutter throughout. The first guess, a cell that the dispatcher had lost, was wrong.

**Fix.** The simulator also waits until that worker has an idle slot, as the promise supposes. With only that change, the previous release passes the seed.

**Cost.** None.

**Test.** `TestFullRunsWaitForACutterThatIsBusy` has the scenario. It passes on the previous release too, since the product was right.
