# Does deleting keep up with merging on a fleet?

## The questions for many machines

In [the earlier runs](the-fleet-through-faults.md), the garbage went 105 to 310 s after the last merge. The only probe of that store deleted keys that were absent, and a proxy on one machine fitted those runs only with different settings for each. So:

1. How many keys a second does SeaweedFS delete when the keys exist, through the coordinators' three gateways? That gives the limit of the whole job. It needs the eight filers and few writers, so 24 machines answer it.
2. Does the new collector reach that rate? The same 24 machines answer it.
3. At full size, on the same machines, how long do the sixth release and this one take until the garbage is gone, with and without faults? The store's disks must hold 1.6 TB, which takes 100 machines.
