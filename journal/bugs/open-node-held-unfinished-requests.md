# A node without secrets held unfinished requests without limit

**Found** by a model, as a gap in [the bound on requests](requests-decoded-before-the-check.md). A test then left 388 MiB of them on one connection.

**Cause.** Only clients' connections may be counted, and without TLS nothing tells them from members' when they are accepted.

**Fix.** Such a node counts every gRPC connection, until it opens a stream that only members use. A client could do so too, but there it is an admin anyway.

**Cost.** Each read of a client's connection takes a lock and a look at its frames' headers, as on a secured node. Not timed.

**Tests.** `TestUnfinishedRequestsCostTheirConnectionOnANodeWithoutSecrets` and `TestAMembersConnectionIsNeverClosedForWhatItHasSent`.
