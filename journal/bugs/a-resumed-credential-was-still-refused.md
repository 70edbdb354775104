# A resumed credential was still refused

**Found by** a model. A writer that started as `tamp recover` exited with 0 heard that its credential was suspended.

**Cause.** Each node reads the list of credentials four times a second, and answered from its copy.

**Fix.** A suspended credential now brings the node's next read forward, as an unknown one does. That also covers `tamp credential resume`.

**Tests.** `TestASuspendedCredentialWaitsAndIsNotRefused`, which no longer waits after the resuming.

**Cost.** A call with a suspended credential waits for one read, which all such callers share.
