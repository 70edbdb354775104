# Old disks refused a good credential for good

**Found by** a model, on real processes.

**How it showed.** After a cold start on old disks, a credential that had been made since got a final 401, on which a worker exits. Other credentials got 503.

**Cause.** A list of credentials that is marked as lost confirmed none, but still counted as proof that one was unknown or gone.

**Fix.** A credential that such a list lacks gets the same 503 as the others. The cost is that a wrong secret is also told to try again meanwhile.

**Test.** `TestOldDisksRefuseNoCredentialForGood`.
