# An error had other words in place of an address

**Found by** a model, in a test of credentials on real processes with most members down.

**How it showed.** `tamp credential list` said "nothing is listening at context deadline exceeded; last trouble".

**Cause.** The command took the start of the client's error for the address. After a wait, the error starts with why the wait ended.

**Fix.** The address is taken from the last trouble, if the error has one.

**Cost.** None.

**Test.** `TestAWaitThatEndedNamesTheAddressWhereNothingListens`.
