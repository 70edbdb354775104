package chaos

import (
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/proof/remains"
)

// checkRemains follows the cluster's end.
func (r *run) checkRemains() {
	if err := remains.CheckCluster(r.cluster.Cluster, r.damaged...); err != nil {
		r.note(check.Violation{Promise: 1, Rule: "damage with no fault", Text: err.Error()})
	}
}
