# A revoked admin could turn a cut-off cluster's store lease off

**Problem.** A cluster that is cut off cannot know what its successor has revoked. It gave those credentials no table, but an admin's could turn the lease off, and then read them all. This was found by reading.

**Fix.** While the lease has ended, only the root credential may make the calls that need an admin.

**The option that lost.** Refusing every credential would also shut out the workers whose looks bring the lease back.

**Cost.** In a long outage of the store, a move or turning the lease off needs the root credential. A revoked credential still sees status there.

**Tests.** `TestAnAdminOtherThanRootCannotTurnOffAStoreLeaseThatHasEnded` and `TestWithoutItsStoreLeaseAClusterIsAdministeredOnlyByTheRootCredential`.
