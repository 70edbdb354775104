# A store that is swapped under a request to delete loses the files

**Found** by a model, reading the [fix for old checks](deleting-on-an-old-check.md), and shown in a test of the collector. It is open, and has no fix within S3's interface.

**The proof.** Let F be a merge's input that is due. Promise 11 says that it goes, so some request R removes it. Let S be the store as it was while F was live. Compare two runs that are the same until R has been sent.
In one, R reaches the present store. In the other, the store is first rolled back to S, whose backup names F. R must work in the first and fail in the second, so it needs a condition that tells the two stores apart.
S3 takes conditions only on the object that is deleted: its ETag, size, time or version (`ObjectIdentifier` and `DeleteObjectInput` in the AWS SDK for Go). F is never rewritten, so all four are the same in S.
An override used to be the same case. It no longer is, since it goes on from a chain that has condemned F.

**Ways round that were weighed.**

| Idea | Why it fails |
| --- | --- |
| Delete a stamp conditionally in the same batch | Each object of a batch succeeds or fails by itself. |
| Overwrite F with a marker, and delete if its ETag is the marker's | The overwrite is then R. |
| Copy F aside first | The copy is in the store that is swapped away. |
| Hold F's bytes, check after R, and put them back | It reads all garbage, a crash still loses F, and readers miss it meanwhile. |
| Sign R so that it expires soon | A swap needs no least time. |
| In a bucket with versions, rewrite F and delete the new version | The first version then still takes its room. The request that removes it names an id which S has too, so that request is R. |
| Rewrite F with the same bytes, and delete it if its time is the new one | This would tell S apart. But only directory buckets take that condition, and their listings are in no order, which a chain cannot use. |

The last row is why the proof says that F is never rewritten: in an ordinary bucket only the ETag is a condition, and other bytes would already destroy F.

**What bounds it.** Only the requests in flight are affected: up to four of 1,000 objects for each shard. The next check stops the rest. In a bucket with versioning, R only hides F.

**Test.** `TestAStoreThatIsSwappedUnderADeletesRequestLosesNothing` is the expected failure.
