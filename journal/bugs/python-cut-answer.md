# After a cut connection, Python took another file's footer

**Found by** a model that cut connections to the store under load.

**How it showed.** A count was that of the partition read before, and a `replace` from a filtered read erased every row.

**Cause.** pyarrow's S3 client takes an answer that ends within its headers for whole, and returns its buffer unfilled.

**Fix.** The package reads into buffers that it has marked, and repeats a read that leaves the mark. The footer that pyarrow fetches must equal the checked one.

**Cost.** Each footer is fetched twice.

**Test.** `test_a_footer_is_never_another_files`, `test_a_read_that_fills_no_buffer_is_repeated`.

**A second try.** Two models then found that the same cut, in the answer with a file's pages, gave the rows of the file that was read before, checksums and all. That takes jemalloc or the system's allocator:
with the usual mimalloc it was an error in all of 640 reads, as is to be expected of an allocator that writes in a freed block's start. With the other two, pyarrow now reads through a Python file that marks its buffers
(`test_an_answer_that_ends_in_its_headers_gives_no_other_files_rows`). That is slower. Such a file hung the process at its exit when it was tried before, so reads are stopped, and awaited, before Python ends.

A pickled dataset fetched its footers again, unchecked. It now carries their checksums (`test_a_pickled_dataset_takes_no_other_footer`). [One check of every read](python-damage-after-the-check.md) has since replaced these guards.

The columns of a table that declares none were read with no such guard, as a model saw by reading (`test_a_cut_answer_changes_no_columns_that_are_taken_from_files`).
