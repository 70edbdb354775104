# Checks judged again

Between the third release and the fourth, 23 groups of changes let more through some test. Many followed a failing seed, and few had a second reader.
A model that wrote none of them judged 21 against today's code. The other two were dealt with elsewhere: a test of known seeds that passed on any error, and an engine that is tested under another `User-Agent`.

## How

Counters first showed how often each excuse applies, in 600 seeds of `TestDisasters`:

| Condition | Seeds |
| --- | --- |
| An acknowledged row's object is deleted unchecked, after an operator has asked to remove earlier uploads | 412 |
| The run counts as forked | 291 |
| A backup need not be whole | 208 |
| The same, though it was made wholly in that store, after its last rollback | 188 |
| The operator's heeding of advice is the run's first fork | 1 |
| No backup is checked in a store, since its chains come from two forks | 2 |
| A backup is excused because it ended in the other store | 1 |
| A seal that an operator followed is beaten | 0 |

So the excuses that were added for single seeds hide little. The wide ones are the flags that, once set, last for the whole run.
Then each excuse was narrowed where it could be, and a bug was planted in the product, and run under the old check and the new.

## Narrowed

| Check | What it now demands | Planted bug | Seeds that fail, before and after |
| --- | --- | --- | --- |
| Seals and revocations, once a rival beats a seal that an operator followed | The shard stays checked. The old store may end with the rival's link only while nothing settles there. No random seed got this far, so `TestAShardGoesOnInOneStoreThoughItsSealIsBeaten` stages it. | The rival ignores the seal, which was a real bug. | 0 and 12, of 12 |
| A backup that ends in the other store | The end needs a deletion or the count. A register that arrives by a seal must bring its backups: nothing had compared the two. | A move forgets the backups that are not exported. | 0 and 3, of 100 |
| Backups after a rollback, a partial copy, a takeover into a store, or a mix of chains | One that a single history has since made there has all its parts and links. With one store, it also binds every history and may not be disowned. A new narrow run makes backups between rollbacks. | After a rollback, each backup disowns the earlier ones. | 1 and 1, of 20. The old check saw it only by a panic of the harness. |
| Rows, after an operator asks to remove earlier uploads | Each delete is still checked for the rows that the last history owes. With one history, the head must also know the file's token. | A takeover lists nothing for the salvage. | 2 of 20 after, at the delete. It was not run before; the last count of rows should have caught it. |
| The floor below which orphans may stay | It never rises above the next token. The check had taken the product's word. | The floor is 49 tokens too high. | 0 and 10, of 50 |
| Conflicts and rewriting beside a deletion | A deletion excuses them only in its own cells. | Any open deletion makes a replacement conflict. None was planted for rewriting. | 0 and 1, of 60 |
| A clone's files | They are checked if the only fork is a rollback from before the clone. | None | |

The bug that disowns backups passed all 100 fixed seeds of `TestDisasters` under the new check too, which is why the narrow run was added.

## Left as they are

| Check | Why | Planted bug |
| --- | --- | --- |
| The sweep of an upload that a twin committed | It is a known issue that [no store can know of](bugs/what-no-store-knows.md), and the excuse has its exact conditions. | None |
| The simulated operator follows advice, starts a hopeless restore again, and overrides once | It does what the manual says. In the 600 seeds it gave up commits only after a fork, and files only if the store lacked some or had been rolled back. Needless advice to give up files would pass, once there are two stores. | None |
| A name that was never issued goes with the earlier uploads | It may be a twin's, and the operator asked. Until then it is protected. | None |
| A full store counts as overload | The flag needs a store that has been full, and must clear by the end. One that clears late would pass. | None |
| No start is timed in a cell with an open deletion | The promise excepts rows on both sides of one, and the checker cannot tell the sides. A late merge of one side would pass. | None |
| A suspected run's reassignment is not timed, and a lack of room ends a merge | The promise excepts backoff. `TestAnExcuseCoversOnlyWhatItExplains` has cases for quarantine, splitting and room. | None |
| Orphans stay after a cold start | Each cold start needs its cause, and those orphans, like uploads for another copy's table, must go once an operator asks. | One member's reboot is a cold start: 2 of 20 fail. |
| A claim that a takeover or a pause overtook may be low | Its sender could not know. Where a store hid links, the state's word for its past is tested only in runs that follow rows. | A claim ignores the log: 1 of 40 fails. |
| A load's files may go early after jumps of the clock | Only by what they gained beyond 2 s, and the guarantees say so. | A hold ends early, by its slack and half its time: 4 of 60 fail. |
| Chaos rots only the output of a whole merge | That is its load. Its tests still demand that some damaged output's inputs were kept. | None |
| The model of ageing waits out a paused deletion | It tries again only while the table shows the pause or its revision rises. Any other refusal fails. | None |
| The last checks wait for leaders, a removal or a purge, and cut the store off | Each wait has a limit, and fails at it. | None |
| Rolling back every disk cuts the store off | It tests the checker, which must see the loss. | It is one. |
| A storm begins no growth in its last check, and chaos judges a restored table by its backup's version | One that has begun must end. The runs that are judged are still those served. | None |
| Five flaky tests, and six whose bounds or loads followed the product | They assert what they did, or what the product now promises. The idle rate's floor only shows that something was counted. | None |
| The race detector waits 50 ms at an exit, and not 1 s | It can miss only a race with a goroutine that runs on after `main`. | None |
| CI gives most tests a process each, and starts them while cores are free | No assertion changed. State that one test leaves for the next goes unseen, and so does Kubernetes unless it is named. | None |

## Tests that are gone

228 names of the third release's tests are gone. 172 tested stamps, and the backups and deleting that rested on them, which the chain replaced; their disasters were [traced before](bugs/two-guards-lost-with-their-tests.md).
33 were of known bugs or of level 1. The other 23 were traced to their commits, by name alone: each has an heir there, or went in a commit that replaced its design. No bodies were compared.

## Fresh seeds

The new checks ran on 4,000 fresh seeds of `TestDisasters`, 700 of `TestDeletions`, 300 of `TestSeeds`, and 200 each of three narrow runs. Three seeds failed. By reading, the old checks would have failed them too.

- In one, [a deletion never ended](bugs/tidying-undid-a-deletions-cuts.md).
- In another, the simulated operator gave up ingests that only waited for earlier ones, and never saw that a drop was their obstacle. It was first made to undo that drop. That was wrong, and was taken back: the product now gives up no ingest whose option the operator has not seen.
- In the third, two histories had given one id to different tables, and one had dropped and forgotten its own. A salvage then said that the other table had been dropped, and advised repeating that. It is seed 56003896 of `TestDisasters` at 3f21d92e.

## Not tried

- Chaos and the other tests of real processes were only read.
- With two stores, any fork still ends the checks of exports across stores and of clones' files. Any fork ends that of rows from before an adoption.
- The floor of orphans could rise again and again after one rollback, and pass.
- Earlier uploads are removed only once writers have stopped, so no run has that beside an open lease.

## After the fourth release

A model that wrote none of them read the changes to tests since c4993caf.

| Check | Verdict | Planted bug or replay |
| --- | --- | --- |
| An upload of an unknown token may stay | That is by design, but with several histories it took the product's word. Narrowed: the tokens of every epoch that the history or its chain has been in must be known. | A takeover forgets its own tokens: 0 of 60 seeds fail before, and 3 after. |
| An image may owe the old store its note | The old check was wrong, but the new one excused every history once any had taken over. Narrowed to that one and its later images. | At b811b098, seed 301130098 fails the old check and passes the narrowed one. None was planted. |
| Faulted recoveries are judged by what a client reads | It is stricter, but had dropped the checks of tables' ids and of all backups' files. Both are back. | None |
| An erased file may return with its store | Left. It excuses only a file whose delete was sent. What it means for users is a known issue. | A deletion is erased at once: 29 of 30 seeds fail. |
| The model of ageing takes a refusal among midnights | Left. The range is sound, so this excuses a known issue, after a scan has shown its conditions. | Undeclared windows pass for days: 16 of 20 fail. One midnight passes for days: none of 40 does. |
| No clock jumps while a leader awaits its look | Left. Each jump was a new pause, after faults should have ended. | Three of its seeds now pass either way, so this rests on reading. |
| A chaos episode lasts until the look | Left. A failover's allowance does not grow with its episode. | None |
| Two forms of a snapshot, an attempt that nobody heard of, seeds for a takeover after an override, a copy's phase, a resent commit | The old tests were wrong or raced. By reading, the new ones are as strict. | None |
| The property of merges sorts by an enum, and not by a string | Its bytes were no UTF-8, which merges now keep apart. It has yet to get a string again. | None |

The narrowed checks passed the 100 fixed seeds of `TestDisasters`, and 500 fresh ones.
