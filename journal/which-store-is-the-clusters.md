# Which store is the cluster's

All members use one address for the store, but each resolves it by itself. With one member of three led to a copy of the bucket, six acknowledged rows were gone after a restore, and status had given no warning. With an empty server, every shard stopped.

The two stores then each have links that the other lacks, so "my store lacks a settled link" does not say who is wrong.

| Option | Outcome |
| --- | --- |
| A second member confirms each link before it is settled | Not built. It doubles the listings, and a member that alone reaches the store could save nothing. |
| A vote of the members | Not built. Two members with an empty store would outvote the one that has every file. |
| Followers list their shard's folder | Not built. It finds the split, but both sides then blame each other. It also costs a listing for each replica. |
| **The store that has shard 0's last settled link is the cluster's** | Chosen. Shard 0 writes a link every 5 s even when idle, so a stale copy lacks one almost at once. |

A mirror that keeps up has shard 0's links too. For that case, a leader asks shard 0's leader whether it sees the link that was just settled. The member remembers that link as its evidence. Otherwise it would pass the next comparison, get its shards back, and save in the mirror again.

The comparison only decides who leads. Going on in a store that lacks links still takes the steps of a rollback: every file is looked for, and a checkpoint is written.

**A wrong guess.** The first version took any later link as proof that a store had the settled one. A leader of shard 0 had just written such a link into the empty server, and so passed. Only the settled link itself counts.

**A hole that this opened.** The store's name may come to lead to an empty server for everyone, writers included, while one member keeps an old connection to the real store. In one of two runs, that member led for the whole 45 s, and acknowledged uploads that went elsewhere. So while any member says that it has another store, all close their idle connections every second. They then all find the empty store, and the cluster stops.

**What is left.** If shard 0's leader moves to an exact copy between two of its links, the copy becomes the cluster's store by this rule. The others hand over to that member, and status names them within 10 s, though they are the ones with the right address. Links cannot tell these two cases apart.
