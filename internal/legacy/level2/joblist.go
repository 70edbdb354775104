package level2

// eachJob yields every job, in no order.
func (c *Catalog) eachJob(yield func(*Job) bool) {
	for l := range c.leases.all {
		if l.job != nil && !yield(l.job) {
			return
		}
	}
	for _, j := range c.waiting {
		if !yield(j) {
			return
		}
	}
}
