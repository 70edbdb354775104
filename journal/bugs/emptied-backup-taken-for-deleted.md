# A backup with only its mark was taken for deleted in a store with room

**Found** by a model, testing real programs.

**How it showed.** A missing backup was being put back, and the copy broke off after `complete`. A minute later its files went.

**Cause.** That is how a deletion looks in [a full store](full-store-not-freed.md), and nothing checked that the store was full.

**First fix.** The cluster first tried to note the backup as missing, and took it for deleted only while the store refused that for lack of room. That left [the same loss in a full store](parts-lost-in-a-full-store.md), whose fix replaced this one: no state of a backup's objects now counts as a deletion.

**Test.** `TestABackupWithOnlyItsMarkIsMissing`.
