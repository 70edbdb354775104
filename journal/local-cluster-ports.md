# Ports for a cluster of child processes

**Decision, which stands.** The parent of a local cluster keeps each port bound without listening, so a killed node gets its port back.

The demo, the process tests and the lab all start coordinators on loopback, many at once, and kill and restart them.
A member's address is fixed at init, so a node must get the same port back, and nobody else may take it while the node is down.

| Option | Result |
| --- | --- |
| Bind port 0, close, pass the number on | The port is free whenever the node is down. With 100 ports picked and released, 289 of the next 20,000 requests for a free port got one of them. |
| The parent listens and the child inherits the socket | Not built. While the child is dead the kernel would still accept connections, so a crash would look like a pause, and tests would miss the refusal that a real crash gives. versitygw also takes no listener. |
| The parent binds with `SO_REUSEADDR` and never listens | With 100 ports held this way, 0 of 20,000 requests got one. The child can still listen, and connections are refused while it is down. |

The figures are from one run of a small script on Linux. We took the third option. It relies on Linux's rules, so other systems get the first.

## What went wrong

The folder for a node's sync marker is derived from the cluster's folder, so that a restarted `tamp up` finds it. A second `tamp up` on a busy
folder failed on the nodes' locks, as planned, and then cleaned up, which removes those marker folders, though they belonged to the first. The harness now
locks the folder before it does anything else.
