# The balancer took Go's collector for a shortage of CPU

**Found by** a model, in a run of 30 minutes with 20 million files: 146 leaders moved under a steady load.

**How it showed** in the balancer's model, with members that are late for 4 s in each cycle of their collector: leaders kept moving. With short cycles every member was always "lately short of CPU", so one that really became slow kept its shards.

**Cause.** Two late seconds in a row counted as a shortage, and a mark phase lasts up to four.

**Fix.** A member whose lateness has passed within 8 s is, for the next two minutes, short only once it lasts 8 s. Demanding that of everybody was rejected, since it would delay the relief of every slow machine.
A first try drew the line at 6 s, which a phase of 4 s can seem to reach, as reports are a period old and may be read twice.

**Cost.** Such a member is relieved 6 s later if it really becomes slow. Each member's first phase may still move leaders. The large run has not been repeated, so that the collector was its cause remains a guess.

**Test.** `TestTheMarkPhasesOfLargeHeapsMoveNoLeaders`.
