# Commits reached a working store late

**Found by** models: the first by reading, and the others on the real programs. Each broke the 10 s of promise 1.

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| A leader that could list the store but not write to it saved nothing, and kept its shards. | The balancer's probe only listed. | While a link is overdue, it also writes its turn's empty claim again. At first it did so only if that was still there, which trimming soon ends. | `TestAMemberThatCanListTheStoreButNotWriteToItGivesUpItsShard` |
| One request with no answer stopped a shard's links for 30 s. | Only the client's timeout ended it. | A listing, or a write of up to 1 MiB, is sent again after 2 s. | `TestARequestThatIsLostInSilenceDoesNotHoldUpTheLinks` |
| After a cold start beside a distant store, the first link took over 10 s. | Its requests followed a watch of 8 s. | The watch of the shards other than 0 is up to 2 s shorter there. | `TestAfterAColdStartADistantStoreHasACommitInTime` |

**Cost.** Two more requests a second from each member while a link is overdue.

A larger link that is lost in silence still waits out the timeout. A store that takes most of a second for each request can still make the first link late.
