# A client's cluster, and a lease's store

**Decision.** A client learns its cluster before its first call and names it in each. A lease names its store, and a move of the store ends the open attempts and ingests. It stands.

**Problem.** With one wrong address in a list, 20 acknowledged puts were split between two clusters. After a restore from a copy of the bucket, a worker that had
kept running wrote its output to the old store and committed it, and the table could not be read.

## Which cluster

| Option | |
| --- | --- |
| Belong to the first node that answers | The wrong address is first as often as any other. |
| Ask every address, and refuse any difference | One frozen node adds 750 ms to each command, and one reused address stops a healthy fleet. |
| **Belong to the cluster that has most of the addresses, by their word or by its list of members** | The first answer usually settles it. A list that is divided evenly is refused. |

The check comes before that of credentials. Otherwise a secured stranger would tell the client that it was revoked.
At first a client joined whichever cluster answered, if only one did, so it joined a stranger while its own cluster was down. Now one address out of several is not enough. A plain majority was too strict:
a list may name the machines that will replace today's, and the default list of three must reach a local cluster of one. So two addresses suffice if they are half of the list or the whole cluster, and the default list is exempt.

## Which store

The first design had each result name the store that it used, and the catalog compare. That puts a field in every commit, and does nothing for a client that names none.
Ending the leases at the move has the same effect for all clients, and costs the commit path nothing.

That leaves a writer that opened the store once, and uploads under a new lease to the old place. The cluster cannot see this, so the Go client does: it remembers the store that
`Status` first gave the program, and refuses the commit of a lease that names another unless the program asked the lease for its `Location`.

## Refused, or unknown

A drop whose answer was lost was refused when it came again, because the table's revision had moved, and the command said that nothing had changed.
No memory in the catalog settles this for every call, since a delayed first copy can still arrive after the refusal of the second. So a refusal that follows an unanswered try
is an unknown outcome, both in the client and in a door that has resent. The exceptions are the refusals that any copy would get.
