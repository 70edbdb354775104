# An expired export that went in part freed its files

A model found it, in a test of real processes.

An earlier release expired exported backups in the log. If one then lost its claim and some other objects, the rest was taken for an unfinished expiry, and its files went. With no record of a deletion it is now missing, and holds them.

The test is `TestAnExpiredExportedBackupThatGoesInPartHoldsItsFiles`.
