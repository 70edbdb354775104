# A late start

In [the fifth audit](audit.md#the-fifth-audit), one job started about 90 ms past promise 9's 1 s. The experiments on its cause are under way.

## A fault found on the way

The offer for one long stretch began at one job and tripled with each entry, so 500 jobs took ten entries to start. c0b9074 offers them at once.
