# A returning member waited for a silent donor

**Found by** a model that tested the unchanged programs.

**How it showed.** A member returned far behind, and began to copy the leader's state. That leader froze. The third member was elected, but nothing committed for 5.8 s.

**Cause.** The returning member ignored the new leader's offer while its copy was open, and that ends only after 5 s of silence.

**Fix.** An offer names the members that its leader does not hear. A copy from one of those is dropped for the new offer. Dropping it at every change of leader would waste a large copy whenever the balancer moves a shard. The stall is now 0.7 s.

**Test.** `TestACopyFromASilentMemberDoesNotHoldUpTheNextLeader`.

**Cost.** A copy starts again if its donor is alive, but has answered neither the election nor the new leader by the time of the offer.
