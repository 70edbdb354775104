# A member at a new address

**Decision, which stands.** A member announces a new address when it greets a peer. Moves are numbered, and the highest number wins.

**The problem.** Addresses were fixed at init. Replacing a machine at a new address meant restarting every other member with `--peer-address`. In a group of three
with one dead, each such restart is an outage.

| Option | Why not, or why |
| --- | --- |
| Require DNS names | Still advised, since clients need them too. But not everyone controls DNS. |
| Log the new address | It needs a quorum, which a move may be needed to regain. A member holds only some shards, and would have to read its log before it could dial. |
| The member announces its address when it greets a peer | Chosen. No quorum and no new call. |

Only the last was built. Each move has a number, and the highest wins. Members pass on the moves that they know in a stream's first receipt, and keep them in the member file.
Without the file, a cluster whose three machines had all been replaced would not find itself after a power cut.

**The number also fences.** A greeting with an older number is refused, so a replaced machine that returns cannot take the seat back. For that reason a member never
believes what others say of its own address. The number is the wall clock, or the last plus one if that is more: a joiner may have asked a peer that missed the previous move.

**What failed.** The process test showed the new member as down while Raft was using it. Status went over a second, shared connection, which had been dialled while the
member was dead, and sat in gRPC's backoff at the old address. It would have done the same, for a while, after any restart. It is now redialled when it has failed or the address has changed.

In a drill with TLS, nine shards and an almost empty catalog, `ok-to-stop` of another member passed 318 ms after the replacement was started.
The drill also showed that Prometheus reports "no leader" until it is given the new address, which is now a step of the procedure.
