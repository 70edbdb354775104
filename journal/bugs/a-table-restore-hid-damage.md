# A table's restore hid damage

**Found by** a model that tested the unchanged programs.

**How it showed.** A bit rotted in an imported Parquet file, which Tamp then refused. A restored copy of the table gave a wrong value, and passed `verify --contents`.

**Cause.** Only the store had a checksum of that file, and it sums a copy's bytes anew.

**Fix.** The copy of such a file is compared with the store's checksum of the original, and the restore stops if they differ.

**Cost.** Two more requests for each file that has no checksum in the catalog, and a read of it if the copy's checksum is of another kind.

**Test.** `TestARestoreRefusesDamageThatOnlyTheStoresChecksumShows`.
