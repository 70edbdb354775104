# The balancer undoes a starved leader's handover

**Found** by a model that paused a real member three times every 7 s. There were 21 to 29 elections a minute, and no job was late. This is open.

**Cause.** Only [the handover of a starved leader](a-stuck-or-starved-leader-made-jobs-late.md) asks whether a member is punctual.

**Not tried.** Refusing the balancer's move too. A member of an earlier release never says that it is punctual, and on a busy machine none is.

**Test.** `TestTheBalancerGivesNoLeadBackToAMemberThatWasJustStarved` is the expected failure.
