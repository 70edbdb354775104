# Python opened a wide imported file slowly

**Found by** a model that tested the unchanged programs. No release had it.

**How it showed.** A read by key from a file of 501 columns and 50 row groups took 1.1 s of CPU or more, where the sixth release took 0.2 s.

**Cause.** Python read every field of every page header, and of every chunk in the footer, one at a time.

**Fix.** [Regular expressions](../python-uploads-and-wide-files.md#a-wide-imported-file) read the usual forms.

**Cost.** That read still takes 0.5 s, for checks that the sixth release did not make.

**Test.** `test_a_usual_file_is_not_read_field_by_field`.
