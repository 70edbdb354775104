# A short silence was long enough for an image

**Found by** a model that read the code.

**How it showed.** By reading. With `--ship-every 1s`, an image of the disks watches the store for 3 s before it goes on. Its original counted only 7 s without a link as a silence. After a rollback that took the image's links, it would sweep at once an upload that the image had acknowledged.

**Cause.** The two lengths were worked out apart.

**Fix.** One function gives both.

**Test.** `TestASilenceThatIsLongEnoughForAnImageSparesUploads`.

**Cost.** With a short `--ship-every`, more uploads of vanished writers stay until the next backup has ended.
