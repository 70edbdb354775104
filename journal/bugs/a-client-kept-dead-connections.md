# A client kept its dead connections to nodes that had changed address

**Found by** the first timed run of `tamp-lab chaos --names`.

**How it showed.** Nodes changed their IP addresses one at a time, each once the cluster was whole again. Commit p99 was 3.2 s and the slowest took 4.5 s, which breaks promise 10. Jobs started late too.

**Cause.** A Go client replaced a connection only once every address had failed, since handshakes are dear. So it kept each one that had fallen silent, and never learnt that an idle one had died.
At the next failure it waited 750 ms on each of them, and then went round again.

| Option | Outcome |
| --- | --- |
| Ping idle connections | Not built. Every idle worker would wake, and wake every node. |
| Replace all at the first silence | Not built. Every frozen or starved node would bring a handshake from each of its clients. |
| **Replace a silent one at once, and all at a second failure that is a silence** | Chosen. With five dead connections, a commit takes under 2 s in place of 6.6 s. |

The same run then had a p99 of 1.4 s, a slowest commit of 2.1 s and no violation. Both were single runs on four cores, with `--seed 2542129285 --names --only new-address,pass-address,slow-names,kill-worker --minority --duration 90s --rate 30 --fan-in 4 --tables 8 --shards 6`.

**Cost.** A client that returns to a node which was only paused makes one more handshake.

**Test.** `TestASessionWaitsForOnlyOneIdleConnectionThatHasDied`.
With a planted bug that keeps each name's first answer, `TestPromisesHoldWhileNamesAreSlowAndAddressesChange` fails for both kinds of change.
