# *Erased* was said while the catalog had the name of an imported folder

**Found** by a model.

**How it showed.** A table imported `old/customer=NAME/`. That customer was erased, and every checkpoint kept the name.

**Cause.** The table stored its imported folder as text, for the search.

**Fix.** From level 6 it stores a hash of each name, and the search finds the folder by listing its parents. Cutting the path at the first `=` was rejected, since a folder can be named after a customer without one.

**Test.** `TestErasedComesAndIsTrueWhereverTheValueWasLeft`, with "an import from a folder with the value in its name".

**Cost.** The coordinators must be allowed to list the folders above an imported one. Until they are, the deletion says so.
