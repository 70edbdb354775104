# An import from SeaweedFS left files out

**Found** by a model.

**How it showed.** A folder had 1,200 partitions, five of them just emptied. The import succeeded with 997 of 1,195 files.

**Cause.** SeaweedFS 4.18 reads two entries more of a folder than the page has room for, and takes the folder for finished if too many were empty subfolders (`doListFilerEntries`). Tamp believed the listing.

**Fix.** `Walk` lists one folder at a time, with a delimiter, unless the server says that it is Amazon's, MinIO or `tamp store`. Such a listing counts empty subfolders too. Imports, the chain, backups, moves and salvage all use `Walk`. `List`, which serves the sweeps, asks again after a short page of nested keys. That alone was the first idea, and is not enough: a nested folder can be cut short in the middle of a full page, and 1,002 empty folders give an empty page.

**Test.** `TestAWalkIsCompleteAmongEmptiedFolders`, and a walk by folder in `TestAgainstTampStore` and `TestAgainstMinIO`.

**Cost.** On other servers, and behind a proxy that hides the server's name, a walk takes a request for each folder, 32 at a time. A flat folder costs the same as before.
