package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
)

// Check verifies every invariant from scratch. It reads the whole state, so it is for tests.
func (rd *Reader) Check() (err error) {
	defer pager.Catch(&err)
	rd.pager.Aside(func() { err = rd.check() })
	if err == nil && rd.pager.HasDisk() {
		err = rd.pager.Writer().Check(rd.storage.EachRef)
	}
	return err
}

func (rd *Reader) check() error {
	var sum gauges
	for t := range rd.tables.TablesAfter(0) {
		if err := rd.checkTable(t); err != nil {
			return fmt.Errorf("table %d: %w", t.state.TableID, err)
		}
		sum.files += int64(t.state.Size.Files)
		sum.pairs += t.state.Pairs
		sum.garbage += int64(t.state.Garbage.Totals().Files)
		sum.held += int64(t.state.Garbage.Totals().HeldFiles)
		for range t.state.EachKeptFile {
			sum.kept++
		}
		sum.jobs += t.state.JobCount
		sum.quarantined += t.state.QuarantinedCount
	}
	if sum != rd.gauges {
		return fmt.Errorf("the tables add up to %+v, not %+v", sum, rd.gauges)
	}
	if jobs := len(rd.allJobs()); int64(jobs) != sum.jobs {
		return fmt.Errorf("%d jobs run or wait, but %d hold runs", jobs, sum.jobs)
	}
	for l := range rd.leases.open.all {
		if rd.leases.open.find(l.counter) != l || rd.leases.verdicts.lookUp(l.counter).end() != endUnknown {
			return fmt.Errorf("lease %d is both open and closed", l.counter)
		}
	}
	return cmp.Or(rd.leases.checkBlocks(), rd.checkParts())
}

func (rd *Reader) checkTable(t *Table) error {
	if err := cmp.Or(t.state.CheckOrder(), t.state.RunList.Verify(), rd.tables.checkDeletions(t)); err != nil {
		return err
	}
	if rd.storage.failsChecksum(t) {
		return errors.New("it has changed without being touched first")
	}
	if size, pairs := t.state.Measure(); size != t.state.Size || pairs != t.state.Pairs {
		return fmt.Errorf("it holds %+v in %d pairs, but counts %+v in %d", size, pairs, t.state.Size, t.state.Pairs)
	}
	if totals := t.state.Garbage.Measure(); totals != t.state.Garbage.Totals() {
		return fmt.Errorf("its garbage is %+v, but counts as %+v", totals, t.state.Garbage.Totals())
	}
	if head, ok := t.state.GarbageHead(); ok {
		_, due := rd.tables.dueGarbage.Get(head)
		if _, blocked := rd.tables.blockedGarbage.Get(head); due == blocked || blocked && !t.garbageBlocked() {
			return fmt.Errorf("its garbage is indexed as due (%v) and as blocked (%v)", due, blocked)
		}
	}
	if indexed := rd.tables.retaining.Contains(t.state.TableID); indexed != (t.state.Retention != nil) {
		return fmt.Errorf("its retention is %v, but being indexed is %v", t.state.Retention, indexed)
	}
	if err := rd.checkKept(t); err != nil {
		return err
	}
	for run := range t.Runs {
		if run.Window < t.state.LowestWindow && !t.Tidying() {
			return fmt.Errorf("the run at %v is below the lowest window, %d", run.Place, t.state.LowestWindow)
		}
		if t.state.Retention != nil && run.Window < t.state.Cutoff() {
			return fmt.Errorf("the run at %v is below the cutoff, %d", run.Place, t.state.Cutoff())
		}
		if home := t.state.HomeCell(run.Cell); home != run.Cell {
			return fmt.Errorf("the run at %v belongs in the joined cell %v", run.Place, home)
		}
	}
	seen := map[string]bool{}
	for from, name := range t.state.KnownFiles {
		path := t.state.Path(from, name)
		if seen[path] {
			return fmt.Errorf("%s is live or garbage twice", path)
		}
		seen[path] = true
	}
	if err := rd.tables.checkImports(t, seen); err != nil {
		return err
	}
	jobs := jobsOf(t)
	if int64(len(jobs)) != t.state.JobCount {
		return fmt.Errorf("it has %d jobs, but counts %d", len(jobs), t.state.JobCount)
	}
	if err := checkRunsOf(&t.state); err != nil {
		return err
	}
	held := 0
	for _, m := range t.merges {
		held += len(m.Runs())
		if err := m.check(); err != nil {
			return fmt.Errorf("merge %d: %w", m.ID(), err)
		}
	}
	for _, j := range jobs {
		var live strings.Builder
		for _, s := range j.spans {
			for _, run := range t.state.RunList.Around(s, 0, nil) {
				if j.merge == nil {
					live.WriteString(run.Record)
					held++
				}
			}
		}
		if j.merge != nil {
			live.WriteString(filesOfPart(j.part, rd.drafts(j.merge)))
		}
		if live.String() != j.inputs || !slices.IsSorted(j.Positions()) {
			return fmt.Errorf("job %d has inputs that are not the live runs it reserves", j.ID)
		}
		if (j.lease == nil) != (rd.jobs.waiting[j.ID] == j) {
			return fmt.Errorf("job %d must either run or wait", j.ID)
		}
	}
	for run := range t.Runs {
		if t.Reserved(run.Position) {
			held--
		}
	}
	if held != 0 {
		return fmt.Errorf("its jobs hold %d runs more than are reserved", held)
	}
	return nil
}

// checkRunsOf verifies that each run's files are in key order and match its facts, and that a cell's numbers rise.
// Only the runs that a join has stacked share one, which is 0.
func checkRunsOf(t *table.State) error {
	var previous Run
	for run := range t.Runs {
		facts, sum := run.Facts(), sumRuns(run.Record)
		if facts.Rows != sum.Rows || facts.Files != sum.Files || (t.NewestWins() && facts.Tombstones != sum.tombstones) {
			return fmt.Errorf("the run at %v has the facts %+v, and holds %+v", run.Place, facts, sum)
		}
		if previous.Record != "" && previous.Cell == run.Cell && previous.Facts().Last >= max(facts.First, table.FlagBits(t.IsJoined(run.Cell))) {
			return fmt.Errorf("the run at %v starts at number %d, which an older run has", run.Place, facts.First)
		}
		files := run.AppendFiles(nil)
		for i := 1; i < len(files); i++ {
			if files[i-1].MaxKey > files[i].MinKey || files[i-1].MaxKey == files[i].MinKey && t.NewestWins() {
				return fmt.Errorf("the run at %v has files that overlap or are out of order", run.Place)
			}
		}
		previous = *run
	}
	return nil
}

// check verifies that no file is in two of the merge's jobs, unless those are slices of one pack.
func (m *Merge) check() error {
	taken := map[string]*Job{}
	for _, j := range m.jobs {
		for run := range runstore.Each(j.inputs) {
			for f := range run.EachFile() {
				path := m.Table.state.Path(f.Origin, f.Name)
				if other := taken[path]; other != nil && (j.Slice() == nil || m.packOf(other) != m.packOf(j)) {
					return fmt.Errorf("%s is in two of its jobs", path)
				}
				taken[path] = j
			}
		}
	}
	return m.checkSlices()
}
