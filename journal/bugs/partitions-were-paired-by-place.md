# A series of partitions was paired with a sorted frame's rows by place

**Found by** a model that tested the unchanged programs.

**How it showed.** `append(frame.sort_values(...), partition=frame["tenant"])` put each tenant's row in another's partition.

**Cause.** pandas pairs values by their labels, and Arrow by their places.

**Fix.** A series that has the frame's labels in another order is refused, unless both ways give the same. One with other labels still goes by place.

A model then found that this refused a frame after `reset_index`, and missed a dict of series. A dict is now checked.
Letting rows that are numbered from 0 go by place was a mistake: a model showed that it brought the bug back for a plain frame and a sorted series.
No index tells those two uses apart, so the one exception now rests on values: a series that repeats the frame's own column of its name, place for place, is taken.

**Cost.** A series that was computed from a sorted frame before its `reset_index` is refused. The error says how to choose labels or places.

**Test.** `test_partitions_with_the_frames_labels_in_another_order_are_refused`.
