# A rebuild reorders a key that two lost files share

**Found by** a model. A random load on the real programs lost files of 69 tables, and one that was rebuilt with consent had its rows in another order. A test then showed one way to that: a key spans five files, and the first and the third are lost, each with an input. The load's own case was not traced further.

**Cause.** The first file leaves all the key's surviving rows to the third, since a later exact rebuild of the third would repeat any that it took by mistake. Its rows then follow those of the second file.

**Not fixed.** The first could take the rows that precede the second file's first surviving row. But none of the second's may survive in the inputs, and an equal row of the third would then pass for that boundary, which could repeat rows. That was not built. An exact cure needs each merge to record in which input each cut fell.

**Tests.** `TestKnownBugConsentReordersAKeyThatTwoLostFilesShare`.
