package dispatch

// A ready cell may turn out to have no job, and a bulk load can leave a million such cells in one table. Claims must not
// have to get through them: the table's next real job would wait behind them all, and so would every table after it.
//
// So a table that uses up a step's looks is searched in the background, a step at a time, until one of its cells has
// a job. Meanwhile claims look only at the cells that last filled a block, and then go on to other tables.

// startSearch has a table's ready cells looked at in the background.
func (d *Dispatcher) startSearch(t *table) {
	if !t.searching {
		t.searching = true
		d.searches = append(d.searches, t)
	}
}

// searchStep gives the next table that is being searched one step's looks.
func (d *Dispatcher) searchStep() {
	if len(d.searches) == 0 {
		return
	}
	t := d.searches[0]
	d.searches[0] = nil
	d.searches, t.searching = d.searches[1:], false
	// If this runs out of looks, it starts the search again.
	if _, found := d.nextInCells(t, t.format.lastClaimCuts); found {
		t.enqueue()
	}
}
