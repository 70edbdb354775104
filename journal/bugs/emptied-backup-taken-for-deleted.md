# A backup with only its mark was taken for deleted in a store with room

**Found** by a model, testing real programs.

**How it showed.** A missing backup was being put back, and the copy broke off after `complete`. A minute later its files went.

**Cause.** That is how a deletion looks in [a full store](full-store-not-freed.md), and nothing checked that the store was full.

**Fix.** The cluster first tries to note the backup as missing. Only while the store refuses that for lack of room does the time count. `backup delete` tries its record again once it has freed the parts.

**Cost.** A deletion in a store that gets room within the minute must be repeated.

**Test.** `TestABackupWithOnlyItsMarkIsMissingUnlessTheStoreIsFull`.

**What remains.** A backup that loses just its parts while the store is full looks exactly like one that was deleted there (`TestABackupThatLosesItsPartsInAFullStoreHoldsItsFiles`). Only a deletion that the cluster logs could tell them apart; that was not tried.
