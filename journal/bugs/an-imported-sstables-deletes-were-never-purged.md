# An imported sstable's deleted rows were never purged

**Found** by a model.

**How it showed.** A file of Pebble had some values and their deletes, as it does whenever a snapshot was open. It was imported as its cell's oldest run, and the values outlasted the purge period and `tamp table merge`.

**Cause.** The import did not count the file's tombstones, and uncounted ones in the oldest run are taken to hide nothing.

**Fix.** An inspection declares the count that the file's properties give. **Still open:** a manifest that leaves out `tombstones` is imported as it is written, and so are the files of earlier imports.

**Test.** `TestAnImportDeclaresAFilesTombstonesSoThatTheyArePurged`.

**Cost.** Each such file is rewritten once, within the purge period.
