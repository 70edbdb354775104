# Downsampling

A roll-up was a client's `replace`. It held a day in memory, conflicted with every late write, and could lose a correction. A worker could not do it, since "rows do not add up".

## A folded row is an ordinary row

| Option | Outcome |
| --- | --- |
| The catalog knows which rows are raw | Every merge and join would have to keep the two kinds apart, and so would readers of plain files. Not built. |
| A folded row starts at its step | Its key may be below its job's range, so parts of a large merge could overlap. And a late row's `last` cannot be compared with it. Not built. |
| It has the time of its latest sample, and a null count stands for 1 | Chosen. Its key is an input's key, and folding again changes no aggregate. |

So no state decides whether a row counts. A crash, a restore or an import can at worst have a file folded again. A mark on the file only spares that work.

Rows that differ in a column with no aggregate stay apart, and so do rows whose sum might overflow. The first plan was to demand an aggregate for each column. But writers add columns,
and downsampling would then either stop or discard their values.

A wrong guess: that any aggregate could then be added later. Rows that were alike in the column had already become one, so ten rows of 100 summed to 200. A later sum or count is now refused.

## What is refused

The time before which cells are folded is logged before any is. From then on the catalog refuses a deletion that could take part of a folded row, and a correction of a newest-wins table.
With that last refusal taken out, the simulator's model failed on 5 seeds of 60. That time moves by retention's rule, since both let a clock destroy rows.

## The worker

It merges into a local file, folds that a column at a time, and merges the result into its outputs. So inputs are checked and outputs are written by the code that always does that.
`BenchmarkFold` has a million rows of nine columns, two of them lists, in four runs. On three shared cores, three runs each:

| | Rows a second |
| --- | --- |
| A plain merge | 930,000 to 980,000 |
| A fold | 640,000 to 760,000 |

Folding inside the merge would spare encoding every row once, and might beat a plain merge. It was not tried: a row is folded about once in its life, and merged several times.

On `tamp up`, 2,160 cells went from 2,592,000 rows to 259,200 in 5.5 s. Those files of made-up values were 3 KiB each, mostly footer, and grew to 4. Downsampling saves space only in files that have some, so join windows too.
