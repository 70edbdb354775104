# How long the checks take

`.ci/run` took 38 minutes on 32 cores, and mostly waited. Its eight checks ran in turn, and three had a serial tail:
the backups' tests (6 minutes, and 10 under the race detector) and one pytest process (8 minutes). The backups' tests call
`t.Setenv`, which forbids `t.Parallel`. On 2 cores, the README's `go test ./...` was estimated at 20 to 25 minutes.

The aim was 12 minutes, with every test and time bound kept, and no new flakiness.

## Options

| Option | Verdict |
| --- | --- |
| `t.Parallel` everywhere | Not tried. Hundreds of edits, tests that set variables cannot use it, and each new test can forget it. |
| A list of shards for each long package | Not tried. The list goes stale. |
| `go test -exec` with a wrapper that splits a package | Not tried. `-p` would limit both compilers and tests, and nothing sees all tests to order them. |
| gotestsum | Not tried. It divides work by package, and the tail is one package. |
| `-short` in the README | Only two packages honour it, and it still compiles and links everything. |
| **Each top-level test in its own process** | Chosen: `scripts/spread`. It asks each test program for its tests, so there is no list. |

## The design

- **Tests start while the cores are under 60% busy**, as `/proc/stat` shows for the cores that the process may use. So the three
  checks that have time bounds share the machine with each other, and with strangers, without talking. One test for each eight
  cores always runs. Without `/proc`, only those do.
- **Work without time bounds runs under `nice`**, and does not count as busy: compiling, lint, the release and the simulator.
- **The longest start first**, by times kept in the user's cache. They are only hints.
- **Each Python file gets its own cluster**, eight at a time. pytest itself lists the files.
- **Under 16 cores the checks run in turn.**
- **The README names some packages:** the core, the client, the worker and the formats. The `quick` check runs that command, and fails if
  the README says another. `test` takes whatever `quick` and `sim` leave, so a new package cannot be missed.

Two things differ from `go test`. Its timeout (10 minutes, or 30) covered a package, and now covers a test. And tests of one package
no longer meet in one process, except in `quick`, so none can expose state that another left behind.

## What each change gains

From the first run below. The figures from before were taken on another day, under another load.

| Change | Before | After |
| --- | --- | --- |
| A process for each test | The backups alone took 363 s | All 910 tests outside the core and the simulator took 245 s, with compiling |
| The same, under the race detector | The backups alone took about 10 minutes | The same 910 took 524 s, with compiling |
| A cluster for each Python file | About 8 minutes | 190 s for the same 390 tests. `test_keys.py` takes 184 s of that. |
| The checks together | Their times add up to 1,828 s | 524 s |

## Whole runs

Each ran in a fresh clone, with the dependencies in Go's cache, on 32 cores that several other builds and test runs shared.
The load average includes the run's own. No run had the machine to itself.

| Run | Load average | Time | Failures |
| --- | --- | --- | --- |
| No remembered times | 29 to 136 | 8 min 45 s | None |
| Longest first; a test counts as 2 cores for its first 2 s | 25 to 166 | 10 min 46 s | Two tests and lint, all from commits made since. Both tests failed alone too. |
| A test counts as what it used last time | 45 to 183 | 11 min 5 s | Four tests and lint, likewise. All four failed alone too. |

The load differed too much to say what the order and the pacing gain. Each time `race` ended last, held back by the busy cores; the other checks
were done within 6 minutes. No test failed from crowding.

The README's command took 6 min 18 s on 2 cores from an empty build cache, compiling included, at a load average of 17 to 40 on the whole machine.

## Wrong guesses

- **That every new test should count as 2 cores.** It was meant to keep the heaviest clusters from all starting before any showed its
  load. But over half of the tests end within 1.5 s under the race detector, which sleeps for 1 s at exit. They ran five at a time on a half
  idle machine. A test now counts as what it used last time.
- **That the backups would set the pace.** Once spread, they do not. On an idle machine the floor should be `TestScripts` under the race detector, about 5 minutes,
  after 3 of compiling. Its scripts are subtests, and run four at a time. More at once was not tried, since they hold leases.
