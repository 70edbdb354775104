# Walls inside the catalog

**Decision, which stands.** A shard's state is divided among five owners. An applier has the rules that span them, and chores, the API and the dispatcher get only a `Reader`. [The package's comment](../internal/core/catalog/doc.go) lists the types.

**Problem.** After [one table's state and the views had left](level-5.md#carving-the-catalog), `Catalog` still had 778 methods, and any of them could use any field. Only comments said which were replayed from logs, and so needed a level to change.
Every chore and every handler of the API was handed the whole catalog, with `Apply` and `Rewind`.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| What is an owner? | A package; a type | A type. A review counted about 550 functions that packages would have had to export. |
| May owners use each other? | In layers, such as holds over history; not at all | Not at all. The applier is larger for it, but the compiler checks the rule, and it takes one sentence to state. |
| Does `Catalog` embed its roles? | Yes, so that no caller changes; no | No. Embedded, its method set would have stayed in the hundreds. The cost is `c.Reader().Level()` wherever code holds a whole catalog, which is mostly in tests. |
| How does a role reach the state? | Each role is a conversion of one struct; each has pointers to what it may use | Pointers. With conversions, any role could become any other. A takeover copies one catalog over another, so `become` sets the pointers again. |
| Are files regrouped by type? | About 50 files named `apply_*`, `state_*` and `read_*`; one file for each feature, as before | As before. A file's opening comment argues why its feature is safe, and that argument needs the rule and its reads side by side. |

## How the move was made

The scripts in `scripts/carve`, which are in the history at 9e881d32, made all of 70c1d206: 476 files, in about 20 s. A table gave each field an owner. A program that uses `go/types` then placed each method, and rewrote every use.
A method that needs only one owner went to that owner, unless it uses no field and serves only one role. Any other went to the highest type that all its callers can reach.

| Type | Methods | Type | Methods |
| --- | --- | --- | --- |
| `Catalog` | 15 | `shardState` | 36 |
| `applier` | 276 | `shared` | 17 |
| `Reader` | 158, of which 38 pass a call on | `shardHistory` | 91 |
| `Storage` | 37 | `tableSet` | 68 |
| `lookahead` | 35 | `holdSet` | 27 |
| `Offline` | 29 | `leaseBook` | 18 |
| `loader` | 12 | `jobBoard` | 8 |

The first plans were wrong in three ways:

- `Committed` looks like a read, but it answers a repeated result by calling `commit`. On the `Reader`, it pulled the whole commit path out of the applier. It is now a method of `Catalog`.
- Saving and loading were one role, and loading needs the applier. But the shipper, a chore, takes checkpoints, so the `Reader` would have reached the applier through that role. They are now `Storage` and `loader`.
- A few tests called `Check` in a read's callback, and that made the callbacks of the API need a whole catalog. `Check` only reads, so it moved to the `Reader`.

## What it cost

Each use of a field follows one more pointer. That could not be told from noise. The two commits ran alternately, five times each, on an otherwise idle AMD EPYC machine. The table has medians and ranges.

| Benchmark | Before | After | Allocations, in both |
| --- | --- | --- | --- |
| `Replay/in_memory`: a job and its ten ingests | 27.8 µs (24.2 to 35.1) | 26.4 µs (24.7 to 31.6) | 11, of 7,212 bytes |
| `BulkIngest/1_a_cell`: one run | 898 ns (752 to 987) | 837 ns (753 to 1,030) | 1, of 748 bytes |
| `SubmitAndCancel/100_runs` | 29.7 µs (26.8 to 31.0) | 29.9 µs (27.2 to 31.9) | 138, of 6,559 bytes |
| CPU time of each whole run, with its setup | 12.3 s (12.0 to 14.6) | 12.8 s (12.2 to 13.5) | |

The recorded logs replay to the same states and answers, and the apply uses local fields in the same 132 places as before.

## What is left

- The owners are walled from each other, but not from the roles. The applier calls an owner's method in about 270 places, and uses an owner's field directly in about 230.
- The applier is still large. The commit path could be a type of its own below it.
- Parts are all in one list in `shared`. The script placed their methods by owner, but the compiler would let another owner use them.
- The `Reader` changes some local state: it wakes tables, and `NoteLook` and `TakeSuspects` write to it. Inside the package, no test keeps a method of the `Reader` from assigning to a replicated field.
- [The glossary](../internal/glossary.md#epoch-seal-claim-and-link) lists the identifiers that still use epoch, seal, claim or link in a second sense.
