# Timers that were already due crashed the race detector

**Found** by a model, in a full run of CI: `go test -race ./client` died with SIGSEGV inside the detector, once.

**Cause.** In Go 1.26 a timer of a `synctest` bubble that is already due runs at once on the calling thread, with one race context for the whole bubble. Two at the same time corrupt it.
gRPC's `bufconn` makes two such timers for each pipe, and the scripted nodes dialled through it.

**Fix.** The scripted nodes use `net.Pipe`, with a relay for a buffer. To find the other timers, the tests with bubbles were run on a copy of the runtime (`go test -overlay`) that prints a stack
wherever `modify` or `maybeRunChan` runs a bubble's timer on the spot. It printed 1,488 from `bufconn`, and 158 from waits of no length in the client's `sleep`, a worker's shutdown, the chores' `Sleep` and one test. Those now set no timer.

**Wrong guesses.** `client/credit.go` and `internal/node/rounds.go` were suspected, and set none in any test.

**Test.** `TestPackagesLinkOnlyWhatTheyNeed` keeps `bufconn` out of the scripted nodes. The crash itself is too rare to test for.
