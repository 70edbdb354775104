# The dashboard misled in small ways

**Found by** a model that used the unchanged dashboard in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reader of `ads/` saw "Healthy" while no worker took that prefix's jobs. | All backlogs were withheld from a limited credential. | The leaders count the caller's prefix as a pool, and that backlog is kept. |
| "It is merging", with no worker running | Copies out of packs are planned before any worker asks. | That finding is left out while no worker can take a job and none runs. |
| "No cell is above its target" without leaders, or beside a paused table | An empty list was taken for a complete one. | It says that none is known, or that paused tables are left out. |
| "Attempts 0" for a quarantined job | The column showed the present attempt's number. | It shows the failures. |
| An event said that a lack of workers had ended, when the store stopped. | No worker asks for jobs then. | The warning lasts through the outage. |
| Long partitions' names could not be told apart. | They were cut off. | They wrap. |

**Test.** `TestALimitedReaderHearsThatNoWorkerTakesItsOwnJobs`, `TestATableWhoseJobsNoWorkerTakesIsNotSaidToMerge` and `TestAnOutageOfTheStoreDoesNotEndALackOfWorkers`. The three changes that are only in the page have no test of their own.

**Cost.** A limited credential's overview asks the members twice.
