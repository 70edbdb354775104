# A backup failed just after the store's clock jumped

**Found** by a model, under load on real processes. Alone, 6 of 8 backups that followed a jump at once failed with `RequestTimeTooSkewed`.

**Cause.** The client retried only if the refusal's `Date` showed its own time to be wrong. The HTTP server of `tamp store` renews that header once a second, so it still agreed.

**Fix.** That code is always retried, and a later answer corrects the clock. The refusal of a HEAD has no code, so a GET of one byte asks for it.

**Cost.** One more request after a HEAD that is denied.

**Test.** `TestAJumpOfTheServersClockIsFollowedThoughItsDateLags`.
