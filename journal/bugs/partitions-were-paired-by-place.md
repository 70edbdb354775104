# A series of partitions was paired with a sorted frame's rows by place

**Found by** a model that tested the unchanged programs.

**How it showed.** `append(frame.sort_values(...), partition=frame["tenant"])` put each tenant's row in another's partition.

**Cause.** pandas pairs values by their labels, and Arrow by their places.

**Fix.** A series that has the frame's labels in another order is refused, unless both ways give the same. One with other labels still goes by place.

A model then found that this refused a frame after `reset_index`, and missed a dict of series. Rows that are numbered from 0 now go by place, and a dict is checked.

**Test.** `test_partitions_with_the_frames_labels_in_another_order_are_refused`.
