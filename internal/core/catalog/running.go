package catalog

// BusyWorkers yields the worker of each attempt that is under way, in no order.
func (rd *Reader) BusyWorkers(yield func(string) bool) {
	for l := range rd.leases.open.all {
		if l.job != nil && !yield(l.job.worker) {
			return
		}
	}
}

// JobCount returns how many jobs run or wait.
func (rd *Reader) JobCount() int { return int(rd.gauges.jobs) }

// JobBytes returns about how much the jobs have to merge that run, or that wait only for a slot. A job that divides a slice stands for it.
func (rd *Reader) JobBytes() (bytes uint64) {
	for l := range rd.leases.open.all {
		if l.job != nil {
			bytes += max(l.job.bytes, l.job.Slice().GetBytes())
		}
	}
	for _, j := range rd.jobs.waiting {
		if j.Trouble == nil && j.Table.Merging() {
			bytes += max(j.bytes, j.Slice().GetBytes())
		}
	}
	return bytes
}
