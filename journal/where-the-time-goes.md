# Where does the main job's time go, at full size?

## The question for many machines

One machine of 32 cores holds about 60 GB and merges about 0.4 GB a second, so it cannot run 600 busy slots or hold 40,000 jobs of 2 MB files.
It also cannot show a tail that comes from slower machines, or what a network and a store of many servers cost. So: with 4,000 tables, 600 slots and 40,000 jobs on separate machines, how long does each phase take, what are the machines doing, and why are the last ones last?

The smallest cluster that answers this has 75 machines of 4 cores with 8 slots each, since their disks must hold 800 GB of inputs and as much of outputs.
