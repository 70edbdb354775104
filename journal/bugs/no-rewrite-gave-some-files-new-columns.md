# No rewrite gave some files a published table's new columns

**Found by** a model that tested the unchanged programs.

**How it showed.** A file that was imported with a pandas index needed a stand-in for good once its table had gained a column. So did any file once the table had gained over 100.

**Cause.** A merge left out the columns that no input had, in just those cases, also in a published table.

**Fix.** A published table's merge writes them all. It still leaves them out if pandas parses the file's labels, as integers for example, since pandas could then not read the file.

**Cost.** A published table with many sparse columns has larger files.

**Test.** `TestARewriteGivesAPublishedFileAllNewColumns`.
