# *Erased* was said while an unfinished upload in parts had the row

**Found** by a model.

**How it showed.** After a power cut, the parts of a merge's output were never aborted, and neither status nor the deletion named them.

**Cause.** The count of earlier uploads and the search both listed only objects. Nothing aborted an engine's parts either.

**Fix.** Both list uploads in parts too, and the collector aborts those of ended editions.

**Test.** `TestErasedComesAndIsTrueWhereverTheValueWasLeft`, with "an upload in parts" and "an engine's upload in parts".

**Cost.** One listing of uploads for each search, count and pass over editions.
