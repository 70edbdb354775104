# New keys were not read when the embedded store refused the old

**Found by** a model that tested the unchanged programs.

**How it showed.** `tamp store` restarted with another key id, and the file of keys was updated. Nothing was saved or merged for minutes.

**Cause.** That store answers an unknown id with 404 and `XAdminUserNotFound`, which was not taken for a refusal of the keys.

**Fix.** That code, and any 403, has the keys read again.

**Cost.** None.

**Test.** `TestAReadGoesOnWithNewKeysOnceTheOldHaveLostTheirRights`.
