package wire

import tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"

// Each job of a deletion has the filters of all its table's open deletions, which may take 1 MiB. So a Report has each
// filter only once, and its outcomes name theirs by place. Otherwise 600 jobs would send 600 MiB from a leader to a door.

// FilterPlaces has the places in one Report's Filters. The zero value is empty.
type FilterPlaces struct{ of map[*tampv1.RowFilter]uint32 }

// Share moves the filters of an outcome's job into a report, and returns how many bytes that adds to it. The outcome may be nil.
func (p *FilterPlaces) Share(report *Report, o *Outcome) (bytes int) {
	rewrite := o.GetLease().GetJob().GetRewrite()
	if len(rewrite.GetDeletes()) == 0 {
		return 0
	}
	if p.of == nil {
		p.of = map[*tampv1.RowFilter]uint32{}
	}
	for _, filter := range rewrite.Deletes {
		place, found := p.of[filter]
		if !found {
			place, bytes = uint32(len(report.Filters)), bytes+filter.SizeVT()
			p.of[filter], report.Filters = place, append(report.Filters, filter)
		}
		o.Filters = append(o.Filters, place)
	}
	rewrite.Deletes = nil
	return bytes
}

// RestoreFilters undoes Share. It reports false if an outcome names a filter that is not there: its job must then reach no worker.
func (x *Report) RestoreFilters() bool {
	for _, o := range x.Outcomes {
		for _, place := range o.Filters {
			rewrite := o.GetLease().GetJob().GetRewrite()
			if rewrite == nil || int(place) >= len(x.Filters) {
				return false
			}
			rewrite.Deletes = append(rewrite.Deletes, x.Filters[place])
		}
		o.Filters = nil
	}
	x.Filters = nil
	return true
}
