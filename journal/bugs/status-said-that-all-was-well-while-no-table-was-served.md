# Status said that all was well while no table was served

**Found by** a model that tested the unchanged programs.

**How it showed.** With the store lease gone, `tamp status` exited with 0, the dashboard was only amber, and a table's page advised more workers. `ok-to-stop` passed the only member that had the store, and one of the only two that had room. Every table then refused writes.

**Cause.** Readiness and the risk of a stop asked only about Raft.

**Fix.** A cluster is ready only if no leader refuses calls for its phase, its store lease, its first look or its unsaved changes. The same function gives a table's diagnosis and a member's readiness. A stop is refused if it takes the last member that has the store, or the majority that has room. It passes if it makes nothing worse, so that members can be restarted in turn to mend a trouble that all have.

**Test.** `TestAClusterIsNotReadyWhileAShardRefusesCallsForWantOfItsStore` and `TestAStopIsAllowedOnlyIfEveryShardKeepsASoundMajority`.

**Cost.** A script that runs `tamp status` in such an outage now sees it fail.
