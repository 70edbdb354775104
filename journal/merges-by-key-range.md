# How can a large merge be divided without rewriting its files to cut them?

**A design, not yet built.** Every figure below is arithmetic unless it says otherwise. The plan is to build *parts that share their inputs*, and to try *lasting cut keys* beside them as a change to the planner alone.

## The problem

A job takes whole files, and a merge above the full size is divided into jobs by key. So each file that spans a dividing key is first rewritten as two.
With ten runs of 128 MiB files and parts of 1 GiB, most files span one, and such a merge was measured to write 1.78 times its bytes.
The same cause makes two deletes rewrite a whole cell, and makes a job that is too large for its worker cost a further rewrite to shrink.

A listed file must stay whole: readers apply no bounds. That rules out the usual answer, which is to list a file with a narrower range once part of it has been merged.

## The options

| | Parts share their inputs | Lasting cut keys |
| --- | --- | --- |
| Idea | Each part reads one range of keys from the files that reach it. Its outputs wait unlisted, and one step swaps all the inputs for all the outputs. | Large outputs end at the keys where the files of the cell's oldest large run end, so later merges find them aligned. |
| Ten runs that Tamp merged itself | Written once | Written once, if the cut keys were known when those runs were made |
| Ten imported runs, or a backlog whose first tier runs all at once | Written once | Written twice, since no cut keys were known |
| Two deletes at the ends of a cell | Two small parts | The file of deletes is cut first, which is cheap |
| A job that is too long for a worker that is often stopped | Halved at no cost | Halved only down to the distance between cut keys |
| Costs | A new state for a committed file, and twice the merge's bytes in the store until the swap | More and smaller files, so more requests. Keys that drift need new cuts. |
| Stored format | Needs a level | None, if the cut keys are read from the oldest run |

Only the first covers a backfill and a fleet of preemptible workers. If half the workers are stopped every 30 s, a job of T seconds loses about T/120 of its slot time.
So a loss of 10% needs jobs of 12 s, which is a few hundred MB, whatever the size of the files.

## Parts that share their inputs

A merge already holds its runs and goes in rounds. This adds a third kind of part beside the two in `catalog.Merge`.

1. **The round.** For an island that is too large for one job, the leader logs rising keys that divide it. Each *slice* is a job for the keys from one of them up to, but not including, the next. The first and last are open-ended, so the slices cover every key once.
2. **The grant** has every file of the island that reaches the slice, and the slice's range. Only a worker that declares the capability gets one. If none has asked, the planner cuts as it does today.
3. **The result** has outputs inside the range, and for each input that reaches beyond it, the rows and the digest that the worker found inside the range. The apply requires that those, plus the inputs that lie wholly inside, equal the outputs plus the drops.
4. **The outputs are staged.** They are stored in the merge's record, and no listing has them. The token closes as committed. They survive the worker, a failover and a restart, as any replicated state does.
5. **The swap** is applied with the island's last result. For each shared input, the rows and digests that its slices reported must add up to the file's record. The inputs then become garbage, and the staged files are listed, in one version.

For example, a file has 1,000 rows, and two slices read it. The first reports 400 rows. The second skips a block by mistake, and reports 590 where it should report 600.
Each result adds up by itself, so both are staged. The swap finds 990, lists nothing, and discards those two slices' outputs. They are merged again. If that fails twice, the file is rewritten in place by an ordinary job, which reads all of it and so can name it as damaged.

Islands swap one by one, so a merge that is given up keeps the islands that were finished.

### Rules that keep it safe

| Rule | What goes wrong without it |
| --- | --- |
| A staged file is *known*, as a live one is. | Its token is closed and no table lists it, so the sweep would take it for an orphan. |
| Whatever ends a merge turns its staged files into garbage with no successor: a cancel, a drop, retention, a replacement, a removed input, a quarantine, an export, a restore. There is one function for that. | They would stay for ever, or be swapped in over a change. |
| Backups, clones and exports name no staged file, and a recovery or a move discards them all. | A copy of the bucket may lack a staged file. The swap would then replace sound inputs by a missing output. |
| An input's garbage record names the whole island's outputs as its successors, from the least of their tokens. | Today a record names one token. The collector would check one slice's outputs, and delete a file whose other rows are in a slice that the store has lost. |
| A deletion that begins after the round does not count a staged file as rewritten, and it is not *erased* while one from before it exists. | The staged file has the deleted rows, and is listed later. |
| All slices of a round have the terms of its start: whether tombstones may go, the rewrite, and the schema. If those change, the island starts again. | Two halves of one file would be merged by different rules. |
| A shared input is read in part only if its format checks each block that is read. Otherwise each slice fetches all of it, and compares its checksum. | Damage would be passed on, since a file's checksum covers only the whole. |
| An input with no digest is checked by its count of rows, as it is today. | |

### Where the dividing keys come from

The catalog knows only each file's first and last key. Where an island has many files, those are enough: choose the keys at which the bytes of the files that have begun reach each multiple of the part size.
Where a few files span everything, nothing is known, and guessed keys are far from even. The island's first job then reads only those files' indexes, and returns keys in place of outputs. A wrong key costs balance, and never a row.

### What it reads

Each dividing key falls inside one block or row group of each run. With ten runs and parts of 256 MiB, that is 0.1% more for sstables with blocks of 32 KiB, and 16% more for row groups of 4 MiB that are read whole.
Fetching whole files would read six times the bytes at that part size, so reading by range is part of the design, and not a later gain.

## Copying blocks

This is independent of the above, and needs no change to the catalog unless a digest cannot be derived.

- **Decide by the next real key, and not by the indexes.** A file's late rows all sort into its first block, so by its index that block overlaps every older file. The merge loop decodes that block, and then copies another input's block whenever its last key is below the next key of every other input.
- **Digests are sums, so the copied part of an input has the file's digest less that of its decoded blocks.** That holds only if all its copied blocks go to one output. So end outputs between inputs where possible, and otherwise decode the shorter side to hash it.
- **A digest that is carried over proves nothing,** so the blocks that were copied or decoded must match the input's index in number, order and checksum, and the output's index is compared with them.
- **Expect little for Parquet with scattered late rows.** With one late row in 10,000, a block of 2,000 rows is touched 18% of the time, but a page of 60,000 rows nearly always. The choices there are smaller pages, which compress worse, or leaving the late rows as a small second run, which every read must open. Measure both as trade-offs.

## The order of work

1. The staged state, the swap and the collector's successors, in the catalog's model test and the simulator, with a planted bug for each rule above.
2. Slices in the merge loop, for sstables and Parquet, and in the protocol of `--exec`.
3. The planner: sizes by the fleet's scratch disks and lifetimes, and purges by slices.
4. Lasting cut keys as a trial. `tamp-lab bench metrics` compares the two by bytes written, requests and runs at rest.
