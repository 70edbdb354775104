# A large commit choked one door after another

**Found by** a model that limited the links between real processes to 10 Mbit/s. Another traced it.

**How it showed.** A commit of 1.7 MB needs 1.4 s on such a link. With three members and four shards it took up to 8 s. With five and ten it took up to 23 s and 31 copies, and another table's commits waited up to 3 s.

**Cause.** A door's pings wait behind what it forwards. After 750 ms it said "elsewhere", and the Go client took the commit to the next door, where the same happened. It heard a verdict only if it came upon the leader's own door.
It also sent a copy to the same door after 1 s, while the first was still crossing.

**Fix.** Once two doors in a row have said "elsewhere" within 2 s of its coming, the client stays for 2 s for each megabyte that it is owed, and twice as long each time that this is too short, up to 30 s. A call is given as much more time before it counts as lost.
In eight runs with five members the commit then took 1.6 to 3.1 s, with three copies at most.

**Rejected.** Staying from the first move, or having the door count itself reachable while bytes arrive. Either would keep clients on a door that is cut off, or that alone has a slow link, and leaving those in time is promised.

**Cost.** A client with megabytes unanswered leaves the third door that fails within seconds later than before. An entry still holds up its shard while it crosses: no time bound can hold on links that are too slow for it.

**Tests.** `TestALargeCommitThatChokesEachDoorIsNotMovedForEver`. `TestALargeCommitLeavesDoorsThatFailByThemselvesAtOnce` guards the other case.
