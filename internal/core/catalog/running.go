package catalog

// BusyWorkers yields the worker of each attempt that is under way, in no order.
func (c *Catalog) BusyWorkers(yield func(string) bool) {
	for l := range c.leases.all {
		if l.job != nil && !yield(l.job.worker) {
			return
		}
	}
}

// JobCount returns how many jobs run or wait.
func (c *Catalog) JobCount() int { return int(c.gauges.jobs) }
