package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/usage"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Usage is what one replica has counted of its tables' load.
type Usage struct {
	Shard uint32
	// Totals are of all the times that this replica has led.
	Totals usage.Counts
	// Term is 0, and the reading empty, unless it leads now.
	Term uint64
	usage.Reading
}

// Usage returns what this replica has counted.
func (s *Shard) Usage(now time.Duration) Usage {
	meter := s.dispatcher.Usage()
	counted := Usage{Shard: s.cfg.Shard, Totals: meter.Totals()}
	if s.leader != nil {
		counted.Term, counted.Reading = s.leader.term, meter.Read(now)
	}
	return counted
}

// DescribeLoad fills in the present state of a table that Usage has named.
func (s *Shard) DescribeLoad(load *tampv1.TableLoad) { s.dispatcher.DescribeLoad(load) }

// count follows the apply of a request.
func (l *leader) count(r *request, outcome *wire.Outcome) {
	if outcome == nil {
		l.dispatcher.CountCommit(r.table, r.Result, r.attempt)
	} else if outcome.GetPackedInputs() != "" && r.Command.GetGrant() != nil {
		l.dispatcher.CountGrant(outcome)
	}
}
