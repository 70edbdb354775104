# Inputs were deleted behind a damaged output that declared no checksum

**Found** by a model, reading the collector, and then shown in a test with a proxy before the store.

**How it showed.** A merger that did its own uploads and declared no checksum had its output compared by size alone.

**Fix.** The collector reads such an output, and compares it with the checksum that the store recorded at the upload. If the store has none either, it cannot know, and holds the inputs until
the output has been merged in turn. Files that replace cells are still compared by size if they declare none, since their writer gave up the old rows.

**What is left.** With no declared checksum, the store's is all that there is, so an object that is overwritten through the store passes. A large output with a declared checksum is still compared with the one that the store keeps,
and not read: the store verified those bytes when it took them, rot behind that can as well come after the inputs have gone, and reading everything would send all that 600 workers write through three coordinators.

**Cost.** Coordinators read those outputs whole. With no checksum anywhere, a table takes up to twice its space, and status reports held files.

**Test.** `TestAnOutputWithoutAChecksumIsComparedWithTheStores`.
