# Python missed damage that came after its check of a file

**Found** by a model, by reading, and shown against a fake store. A byte that changed after `dataset()` gave a wrong value in a file with no seal. A fragment that was pickled by itself took another file's footer.

**Cause.** The package checked a file once, and pyarrow then fetched the same bytes again by itself.

**Fix.** The check notes a CRC32C for each 32 KiB that it reads: all of a file with no seal, and the indexes and footer of a sealed one. pyarrow reads every stored file through Python, which widens each range to whole blocks and compares them.
Local copies and seeks read the same way. The checksums are part of the fragment's filesystem, so they are pickled with it. These comparisons have since moved to [a second process](python-polars-hangs-on-a-stream.md).
This replaces three narrower guards: the comparison of two footers, the trial of a long range, and the reliance on mimalloc.

**Cost.** Up to 64 KiB more for each range, a checksum of what is read, and 4 bytes of memory for each 32 KiB.
On a busy machine with a local store, 500 small files took 2.1 s to open and 0.95 s to read, against 1.0 and 0.42. Eight files of 2 million rows with no seal took as long to open, and 0.23 s to read against 0.13.

**Tests.** `test_damage_after_the_check_of_a_file_with_no_seal_is_an_error`, `test_damage_after_the_check_of_a_seal_is_an_error`, `test_a_fragment_that_is_pickled_alone_takes_no_other_footer`, `test_a_union_of_datasets_is_read_across_a_fork`.

**Where no fix is possible.** If a file has no seal, no checksum in the catalog, none in the store and none of its pages, a flipped bit in a value makes another valid file that a writer could have imported. No reader can tell the two apart.
An ETag does not decide it, since one that differs from the MD5 may never have been an MD5. Python no longer reads such a file whole, and compares only its footer with what it first saw.
