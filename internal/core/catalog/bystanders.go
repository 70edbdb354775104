package catalog

// Quarantines returns the job that holds each run that is set apart.
func (t *Table) Quarantines() map[Position]JobID {
	jobs := map[Position]JobID{}
	for j := range t.Troubled {
		if j.Trouble.GetQuarantined() {
			jobs[j.positions[0]] = j.ID
		}
	}
	return jobs
}
