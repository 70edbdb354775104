# The dashboard's last hour

**Decision, which stands.** Each member keeps an hour of readings in memory, and fills its gaps from the others. Events are computed from the
differences between readings. Only this was built.

**Problem.** The plots lived in the browser, so whoever opened the page after an incident saw nothing of it.

| Where to keep it | Why not |
| --- | --- |
| The browser's storage | It has nothing unless the page was open |
| A shard's log | It cannot be written without a quorum, which is when it matters, and it would wake an idle cluster's disks |
| Each member's disk | A new stored format, for what Prometheus already keeps |
| **Each member's memory** | It is lost if all stop at once |

Members exchange readings and not events, since two members that saw one failure would each tell of it, at different times.

**Rates after a restart.** A replica that replays its log applies old commits again, which showed as 458 jobs a second where there were 14, and made
Prometheus's counters fall. A replica now says that it is replaying until it has applied the log that it had, and rates and counters leave it out meanwhile.
