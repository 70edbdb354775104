package catalog

// BusyWorkers yields the worker of each attempt that is under way, in no order.
func (c *Catalog) BusyWorkers(yield func(string) bool) {
	for l := range c.leases.all {
		if l.job != nil && !yield(l.job.worker) {
			return
		}
	}
}
