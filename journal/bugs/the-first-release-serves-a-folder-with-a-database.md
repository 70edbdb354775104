# The first release serves a folder that has a database

**Found by** a model. The manual said that earlier releases refuse such a folder. The first serves it without its small objects, and the database later hides what it wrote.

**Cause.** The guard is a file that looks like a damaged journal, and the first release had no journal.

**No fix was built.** That program is released, and cannot change. The manual now says which releases refuse, and to start once with `--plain-files` before going back.
