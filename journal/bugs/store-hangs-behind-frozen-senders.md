# One frozen worker hung `tamp store` for everybody

**Found** by a model, in a test of the real programs. A worker with 140 slots was paused in the middle of its uploads.

**Cause.** Each put held one of versitygw's 128 places for all calls while it waited for its sender, with no time limit.

**Fix.** A put takes none of those. It holds a place of its own only while it is not waiting for the sender, and a minute of silence ends the request.

**Test.** `TestFrozenSendersHoldUpNobody`, `TestASilentSenderLosesItsRequest`.
