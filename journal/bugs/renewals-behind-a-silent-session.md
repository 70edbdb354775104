# Leases ran out while the session was silent

**Found by** a model, as a tester of the core under load and faults, with a slow proxy and with `SIGSTOP`.

**How it showed.** A commit of 1.1 MB over 100 kB/s got through and was late, and the client's pin was lost too. With `--lease 500ms`, one paused node cost all of its clients' leases.

**Cause.** Renewals had only the session's connection. They waited behind the large message, or for the 750 ms after which a client leaves a node.

**Fix.** A renewal that has waited for a sixth of its lease, with the node silent for as long, is also sent by a second client, on new connections and starting
with the next node. Another stream would not do, since it shares the socket's buffer. The second client is closed when no lease needs it.

**A gap in that fix.** The Go client ticked every 50 ms, so a lease under 200 ms had run out before the second client was tried. While it holds such a lease, its renewer now ticks every 10 ms.
`TestTheShortestLeaseOutlivesItsClientsNode` shows it.

**Cost.** Further connections, only while a session is silent.

**Tests.** `TestALeaseIsRenewedWhileALargeCommitFillsASlowLink` and `TestAShortLeaseOutlivesItsClientsNode`.
