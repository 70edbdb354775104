# A replica that restarted in a second takeover could not adopt its state

**Found by** seed 10018454 of `TestDisasters`, at 15531d0e.

A takeover logs the segments of the state to adopt, and each replica pins them in its own checkpoints until the last entry.
After an earlier takeover, the replica's own state may use some of the same segments. When it freed its last item in one, it dropped that segment, pinned or not.
A replica that then restarted from such a checkpoint refused the takeover's last entry, which the others had applied.

Now only unpinning drops a pinned segment. The test is `TestAPinnedSegmentOutlastsItsLastItem`.
