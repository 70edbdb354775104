package runstore

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
)

// Runs are most of a node's memory, and may lie there for months. The replicas' digests are of runs as they were
// added, so they do not show a bit that flips later. Each page and slab therefore has a sum, which is checked before
// its runs are listed, saved or copied. Planning does not check: it reads the same pages again and again, and
// every replica judges a job's result by its own copy.

func (p *page) check() { checkSum(xxhash.Sum64String(p.data), p.sum) }

func checkSum(got, want uint64) { intact.Check("a table's runs", got, want) }
