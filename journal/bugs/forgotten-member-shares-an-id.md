# A member that an override had forgotten went on under another's id

**Found by** a model that read the journal. Another showed it in a test of nodes in one process.

**How it showed.** An override can lose the adding of a member, and the next one to be added then gets its id. When the first came back, it stored the new placement and took that member's seats for its own. Only its peers' call back kept it out.

**Cause.** A member looked itself up in a placement by id alone.

**Fix.** One that finds another address under its id, or nothing, stops and says how to add it again. It costs nothing.

**Test.** `TestAMemberWhoseIDWasGivenToAnotherStops`.
