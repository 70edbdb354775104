# Inputs were deleted behind a damaged output that declared no checksum

**Found** by a model, reading the collector, and then shown in a test with a proxy before the store.

**How it showed.** A merger that did its own uploads and declared no checksum had its output compared by size alone.

**Fix.** The collector reads such an output, and compares it with the checksum that the store recorded at the upload. If the store has none either, it cannot know, and holds the inputs until
the output has been merged in turn. Files that replace cells are still compared by size if they declare none, since their writer gave up the old rows.

**No fix is possible** if such an output is overwritten through the store with as many bytes. The store then records the new checksum, and nothing else ever knew the old one.
That breaks no promise, which is of an output that differs from its checksum. [The collector's guide](../../internal/chores/collector/README.md#checking-an-output) says so.

**Cost.** Coordinators read those outputs whole. With no checksum anywhere, a table takes up to twice its space, and status reports held files.

**Test.** `TestAnOutputWithoutAChecksumIsComparedWithTheStores`.
