# `CancelJob` claimed a job that may have committed

**Found by** a model, from reading the Go client during a test of it.

**How it showed.** A cancel's first try went unanswered, the job committed, and the retry got "not found". The call returned nil, and `tamp jobs cancel` said that the inputs were free.

**Cause.** It shared the rule of a drop, for which "not found" after a lost answer is success. A job can also end by committing.

**Fix.** That outcome is `ErrUnknown`. `tamp jobs retry`, which needs only that the job has ended, asks again.

**Cost.** A cancel whose answer was lost is now unknown even if it worked.

**Test.** `TestACancelWhoseReplyWasLostDoesNotClaimAJobThatIsGone`.
