# A retried `CreateTable` undid a later drop

**Found by** a model that tested the Go client on real processes. Another had found Python's case by reading.

**How it showed.** A create's answer was lost, another client dropped the table, and the retry made it again.

**Cause.** The Go client took the newer `dropped_id` from the conflict and tried again, even after an unanswered try. Python gave no `dropped_id` at all.

**Fix.** Both first send an id that no table has, which makes nothing and learns the last drop. If a later try goes unanswered and the next meets a newer drop, the outcome is unknown.
Starting from 0 was rejected: once a shard has forgotten any drop, that is always a conflict, so every lost first try would end as unknown.

A node already guards its own copies of a create or of a change of settings, and the Go client gives `Configure` a revision. A plain HTTP caller that repeats a request
without `dropped_id` or `revision` makes a new request, which nothing can tell from a first one. Such a create [is now refused](a-repeated-create-over-http-undid-a-drop.md) after a drop.

**Cost.** A new table takes two round trips.

**Tests.** `TestARetriedCreateUndoesNoDrop`, and Python's `test_a_retried_create_undoes_no_drop`.
