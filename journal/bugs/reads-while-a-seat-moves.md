# A seat that moved during a long read crashed the node, or cut a list short

**Found by** models: one moved the store of real processes during `tamp node add`, and one read the code.

**How it showed.** `config set --store-endpoint` killed the member to which a seat had just come. And a list of tables ended early, without an error, if the seat left and came back between two pages.

**Cause.** Both took it that the node's replica stays as it was when the call began. The first had no way to read locally, and the second read later pages from whatever replica was there, even an empty one.

**Fix.** The check of a store stays with the other members. Each page of a list of tables, a search or a list of unneeded files is a linearizable read of its own.

**Cost.** One round trip to the leader for every 512 tables.

**Tests.** `TestASeatThatArrivesDuringTheCheckOfAStoreOnlyHasItRepeated` and `TestAListOfTablesIsNotCutShortByASeatThatLeavesAndReturns`.
