# Inputs were deleted behind a damaged output that declared no checksum

**Found** by a model, reading the collector, and then shown in a test with a proxy before the store.

**How it showed.** A merger that did its own uploads and declared no checksum had its output compared by size alone.

**Fix.** The collector reads such an output, and compares it with the checksum that the store recorded at the upload. If the store has none either, it cannot know, and holds the inputs until
the output has been merged in turn. Files that replace cells are still compared by size if they declare none, since their writer gave up the old rows.

**What is left.** With no declared checksum, the store's is all that there is, so an object that is overwritten through the store passes.

**Cost.** Coordinators read those outputs whole. With no checksum anywhere, a table takes up to twice its space, and status reports held files.

**Test.** `TestAnOutputWithoutAChecksumIsComparedWithTheStores`.
