package main

import "slices"

const (
	// A test that mostly sleeps still needs a core when it wakes.
	leastMillicores = 250
	// A test that has never run here is charged this until its load shows in the samples.
	newcomerMillicores = 1500
)

// Each of these tests starts a cluster in each of its parallel subtests. Its average use of CPU would understate what it needs,
// and a fresh machine does not even know that. So it is charged at least a core for each cluster that runs at once.
var startsClusters = []string{
	"cmd/tamp TestScripts",
	"internal/proof/compat/crashed TestEachReleasesChainRestores",
	"internal/proof/compat/crashed TestEachReleasesClusterUpgradesWhole",
	"internal/proof/lab TestEveryScenarioRunsAndVerifies",
	"python TestPackage",
}

const module = "github.com/quarrystone/tamp/"

// chargeOf returns what a test is charged at its start, and once it has warmed up, in thousandths of a core.
func chargeOf(o options, t *test) (first, later int64) {
	later = max(t.millicores, leastMillicores)
	if slices.ContainsFunc(startsClusters, func(name string) bool { return module+name == t.importPath+" "+t.name }) {
		each := int64(1000)
		if o.race {
			each = 3000
		}
		later = max(later, each*int64(o.parallel))
	}
	if t.millicores == 0 {
		return max(later, newcomerMillicores), later
	}
	return later, later
}
