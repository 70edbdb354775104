# A copy that started before its network evicted its original

**Found** by a model, on real processes behind proxies. 5179be2 does the same.

**How it showed.** A copy of a member's folder started with `--advertise`, and reached nobody for a second. Both peers then refused it. Later one link to the original was down for 6 s, and the original was refused everywhere as replaced.

**Cause.** A node [asks all members](one-dead-link-let-a-newcomer-evict-a-member.md) before it announces an address, but announces it if none answers. A later refusal did not take that back, so one peer's view was enough to admit it.

**Fix.** If the first answer is that another process runs as the member, the node withdraws the address, and goes on asking as if it had never announced it.
The refusal must name that process. One from the second release does not, and may be about the asker itself behind a proxy, so it withdraws nothing.

Waiting for an answer before announcing was weighed and not tried. A survivor that has moved has nobody to ask, and its new peers would look for it at its old address.

**Cost.** None seen.

**Test.** `TestACopyThatStartedBeforeItsNetworkWithdrawsItsAddress`.

**Later.** A copy that restarted before its first answer kept the address, and a greeting could come before the question. Both rested on the newcomer's asking.
Now the member that would admit a new address asks all the others itself. That can add 3 s to a move beside a silent member. `TestACopyThatHasKeptAnAddressEvictsNobodyThroughOneDeadLink`.
