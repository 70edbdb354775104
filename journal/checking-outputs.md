# Checking an output before its inputs go

**Decision, since changed:** every output is now read, and [workers read the large ones](workers-check-outputs.md). It was this. Just before it deletes a job's inputs, the collector compares each output with its committed CRC32C. It reads a small output, takes the store's
own CRC32C of a large one, and reads a large one too if the store keeps none. `tamp store` reads the file to answer. An override's look at the store asks only about live files.

## The problem

The collector compared sizes. Four bytes of an output were overwritten on the store's disk, its sound inputs were deleted on time, and the next scan failed with the rows gone.
Another object of the same size under the output's name would have done the same, on any store.

| Option | Finds | Costs |
| --- | --- | --- |
| Compare the store's recorded checksum | Another object under the name. Not damage to the bytes behind it, which was the case at hand. | Nothing: it comes with the HEAD |
| Read every output back | Everything | All that the workers write passes through the coordinators. One worker's core makes over 50 MB/s, and there are 600. |
| Have `tamp store` check each GET | Nothing, since nobody reads the output before the inputs go | |
| Have it sum the file for every HEAD that asks for a checksum | Everything, on that store | A worker asks for the *recorded* checksum of a file that declares none. Given the present one, it would pass the damage on. |
| **Read small outputs, ask for large ones' checksums, and have `tamp store` sum the file when a header asks** | Everything, but damage behind a production store's own checksum | One request for each output, as before |

A GET of up to 256 KiB costs about what a HEAD does, and S3 prices them alike. A store that keeps no CRC32C of whole objects gets the slow, sound answer, eight objects at a time for each coordinator.
A round of the collector counts an output's bytes as work, so a pause still bites within seconds.

**Left to the store:** the bytes behind a checksum that it keeps of an object over 256 KiB, and all damage after the inputs are gone. An output that declares no checksum is compared by size.

## An override beside a rolled-back store

In one run of chaos, commits stalled for 19.5 s. `tamp-lab chaos --only override,old-store --seed 1` showed why. An override is refused while the store lacks live files, which is right, and nothing commits
until it is accepted. But each try listed the whole root in one series of pages, garbage and backups included, and then sent a HEAD for every file that was missing. On an empty store with a million live files
that is a million requests before the refusal.

It now uses the check of a move of the store, which lists only the folders of live files, 64 at a time. The longest stall of that run fell from 14.5 s to 7.4 s, in one pair of runs on a very busy machine.
What is left is the reboot of every node, and the time for which the store was down or rolled back.

**Wrong guess:** that suspended credentials were waiting for the store. Chaos uses none.
