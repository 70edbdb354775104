# A large entry on a slow link silenced its leader

**Found by** a model that limited the links between real processes to 10 Mbit/s.

**How it showed.** One commit of 1.7 MB needs 1.4 s on such a link. It took 7 s or more, with 5 to 30 elections, and in three runs of seven had no verdict after 40 s.

**Cause.** A heartbeat overtook the entries that waited, but not one that the connection had taken. The followers elected another leader, and the door sent it the same commit.
[The earlier fix](slow-link-never-delivers.md) also began with the loss of the connection.

**Fix.** Heartbeats have a connection of their own, to a peer whose release takes it. Every parcel over 256 KiB goes in pieces, so receipts keep coming. The commit now takes 2 s, with no election.
Two things would have gone wrong with that alone:

- Raft repeats its probe of a follower at each reply to a heartbeat. A probe now carries no large entries.
- A leader whose own links are too slow for its load would have kept its place for ever. Once entries have been over a second late for 10 s, heartbeats wait behind them again.

**Rejected.** Heartbeats between the pieces of one connection: they would still wait behind all that the sockets hold.

**Cost.** A third connection to each peer, and one more copy of each parcel over 256 KiB. The shard's other tables wait while the entry crosses.

**Tests.** `TestAHeartbeatPassesAnEntryThatIsOnItsWay`, `TestHeartbeatsWaitBehindEntriesThatHaveLongBeenLate`, `TestALargeEntryIsNotRepeatedAtEachHeartbeat`.
