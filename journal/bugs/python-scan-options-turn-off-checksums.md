# A scan's own options turned off the check of pages

**Found** by a model, in a test of the real programs. With any `fragment_scan_options`, a flipped bit in a sealed file gave a wrong value.

**Cause.** Pages' bodies were left to pyarrow, whose check was on only in the options that the caller's replace.

**Fix.** Reads of a sealed file are widened to whole pages, whose bodies are compared with the checksums in the seal's copies of their headers. That holds for a union or a fragment too.
A dataset also turns pyarrow's check on in the caller's options, for files that have only their pages' checksums.

**Cost.** A second CRC of each page.

**Test.** `test_no_options_of_a_scan_turn_off_the_check_of_pages`.
