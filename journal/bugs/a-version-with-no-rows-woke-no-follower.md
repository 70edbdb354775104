# A version with no new rows woke no follower

**Found by** a model that read the code. A test of the catalog then showed it.

**How it showed.** At level 2 a commit with a sequence and no rows makes a version. A follower that was waiting did not hear of it until its wait ended.

**Cause.** Followers were woken where runs change.

**Fix.** They are woken where the version rises.

**Test.** `TestAVersionWithNoNewRowsWakesFollowers`.
