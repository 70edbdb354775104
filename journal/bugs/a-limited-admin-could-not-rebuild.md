# A limited credential could not rebuild its own table

**Found by** a model that ran the real programs. Once an ancestor was lost, a rebuild was denied to an admin who was limited with `--tables`. No release had this.

**Cause.** The rebuild looks for the uploads of replays with `FindUnknown`. That names a table by its id, so the check of prefixes refused it.

**Fix.** [Its handler](../../internal/server/api/unknown.go) compares the table's name with the limit. A node that relays the call passes the limit on in a header. Members of earlier releases would ignore that, so the call stays denied below level 5.

**Test.** `TestALimitedCredentialFindsUnknownObjectsOnlyOfItsOwnTables`.
