# A repeated create over HTTP undid a drop

**Found by** a model that read [the fix in the clients](a-retried-create-undoes-a-drop.md).

**How it showed.** A create, a drop, and the same create again left the table there.

**Cause.** A node filled in a missing `dropped_id` with the latest drop.

**Fix.** While the shard remembers a drop of that name, such a request is a conflict that gives the id. That lasts until a verdict memory after the table's last file has gone.

**Rejected.** Refusing after that too. A forgotten drop counts for every name, so every plain create in the shard would fail.

**Cost.** A caller that means to make the table again sends a second request. The second release's Python package cannot, until the drop is forgotten.

**Test.** `TestACreateThatNamesNoDropUndoesNone`.
