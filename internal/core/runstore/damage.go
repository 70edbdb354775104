package runstore

import "github.com/cespare/xxhash/v2"

// Runs are most of a node's memory, and may lie there for months. The replicas' digests are of runs as they were
// added, so they do not show a bit that flips later. Each page and slab therefore has a sum, which is checked before
// its runs are listed, saved or copied. Planning does not check: it reads the same pages again and again, and
// every replica judges a job's result by its own copy.

// damaged ends the process. Its disk has the runs as they were, so a restart mends them.
const damaged = "a table's runs have changed in memory, which is probably faulty: test this machine's, and start the node again"

func (p *page) check() { checkSum(xxhash.Sum64String(p.data), p.sum) }

func checkSum(got, want uint64) {
	if got != want {
		panic(damaged)
	}
}
