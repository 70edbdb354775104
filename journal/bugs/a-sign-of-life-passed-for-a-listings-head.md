# A filtered follower took the changes for the whole table

**Found** by a model, in a test of the real programs.

**How it showed.** A Go follower with a filter, at a member that lacks the shard, got 1 file of 9, at version 0, with no error.

**Cause.** The member passed on the replica's empty signs of life if there was a filter, since a long search sends empty parts too. The client took the first part for the head.

**Fix.** A member passes on nothing before the part that has the table. The Go client skips such parts as well, for nodes of the last release, and asks again if a listing ends without one.

**Cost.** None.

**Test.** `TestARelayedListingBeginsWithItsTable`, `TestASignOfLifeIsNotTheHeadOfAListing`.
