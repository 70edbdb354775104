# Two stores' refusals were misread

**A Garage bucket at its quota never freed itself.** Garage says `AccessDenied`, and names the quota only in its message. So no shard gave up its ballast, no link was saved, and nothing was deleted.
The client now reads that message (`TestGaragesQuotaIsALackOfRoom`). On a real Garage, a dropped table's files then went.

**Python could not write to a store without checksum trailers,** which pyarrow sends by default, and its error blamed the keys. Turning them off would leave a body over TLS with no checksum at all.
So after such a refusal the client uploads through botocore with an MD5, and keeps to that if it works (`test_a_store_that_refuses_trailers_gets_an_md5_instead`). With a pyarrow filesystem that the program gave, the error names the variable to set. A proxy stood in for such a store.
