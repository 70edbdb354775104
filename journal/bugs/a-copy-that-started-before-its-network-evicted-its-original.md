# A copy that started before its network evicted its original

**Found** by a model, on real processes behind proxies. 5179be2 does the same.

**How it showed.** A copy of a member's folder started with `--advertise`, and reached nobody for a second. Both peers then refused it. Later one link to the original was down for 6 s, and the original was refused everywhere as replaced.

**Cause.** A node [asks all members](one-dead-link-let-a-newcomer-evict-a-member.md) before it announces an address, but announces it if none answers. A later refusal did not take that back, so one peer's view was enough to admit it.

**Fix.** If the first answer is that another process runs as the member, the node withdraws the address, and goes on asking as if it had never announced it.
The refusal must name that process. One from the second release does not, and may be about the asker itself behind a proxy, so it withdraws nothing.

Waiting for an answer before announcing was weighed and not tried. A survivor that has moved has nobody to ask, and its new peers would look for it at its old address.

**Cost.** None seen.

**Test.** `TestACopyThatStartedBeforeItsNetworkWithdrawsItsAddress`.

**Still open.** The folder does not record that nobody has answered, so a copy that restarts before its first answer keeps the address: `TestKnownBugACopyThatRestartsBeforeItHasANetworkKeepsItsAddress`. A fix needs that mark, and the former move, in the member file.
From reading: if the copy's network comes up while a link to the original is down, its greeting can come before its question.
