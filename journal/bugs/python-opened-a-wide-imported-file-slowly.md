# Python opened a wide imported file slowly

**Found by** a model that tested the unchanged programs.

**How it showed.** A read of a file of pyarrow's with 501 columns and 50 row groups took 3.5 s of CPU, and 0.2 s in the sixth release. No release had this bug.

**Cause.** Python now believes no other writer's statistics. To take them out of a footer, it decoded and encoded all of that, which took 2.5 s.

**Fix.** The fields are cut out of the encoded bytes, in 0.3 s.

**Cost.** Such a file still takes about five times the sixth release's CPU to open, until a merge rewrites it. Half of that is [counting the values in its pages](python-stopped-at-an-empty-page.md).

**Test.** `test_cutting_bytes_equals_cutting_values` checks the cutting. Nothing tests the speed.
