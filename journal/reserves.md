# Reserves, and who is refused at a shared limit

**Decision.** A node has leaders refuse ingests before it runs out of memory or disk, the largest tables first. At a shared limit, each holder may have as much as remains free. It stands.

**Problem.** With 1 GB for each node, one growing table killed all three together, and they died again at each restart. 4,200 idle connections took the descriptors that the log
needed. One client with 2,048 unread listings stopped every other table's.

**Memory.** Replicas hold the same catalog, so the limit has to act on the leader, and has to know about followers. Doors already speak to every leader ten times a second, so the
shortage rides there. Refusing when any replica is short would let one full disk stop the cluster, so a leader refuses only when the replicas that are up and have room are no majority.
The limit is half of the memory, because a replica that is sent a snapshot holds two catalogs. The collector's own slack had to be capped too, at an eighth of the memory:
a heap that may double passes any threshold unseen. In the case above the table now stops at 490,000 files with the nodes at about 560 MiB. They restart, and the table can be dropped.

**Shared limits.** A fixed limit for each table is either too low for one busy table or lets ten leaks fill the whole. With "as much as remains free", one holder stops at a half,
a second at a quarter, and a newcomer always finds room. It needs only a count for each holder. It is used for long listings, by table and connection, and for pins and ingests, by table and credential.
On a cluster without credentials, a client that leaks leases over very many tables is not told apart from the others. Merging goes on even then, since jobs have leases of their own.

**Connections.** Refusing newcomers alone would let idle connections lock out a restarted peer. Sessions and peers speak several times a second, so the node closes what has been quiet for longest.
