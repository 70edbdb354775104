package catalog

import (
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Some small commands cost as much as thousands of others, because of the state that they meet. A leader asks what
// each will cost, so that an entry holds few of them and other tables have their turns in between.
// Work is counted in ordinary commands, of about 5 µs. None of this is replicated state.

const (
	// So many files can be unpacked and packed again for one unit of work, so many jobs or leases visited, and so many runs read.
	filesPerWork, jobsPerWork, leasesPerWork, runsPerWork = 25, 10, 200, 100
	// So many files can be read past where they lie, and so many bytes copied and hashed.
	editedFilesPerWork, bytesPerWork = 100, 8 << 10
	// A guard is tried this far to see whether it is small.
	probedRuns = 8 * runsPerWork
)

// Work estimates what it would take to apply a command now.
func (la *lookahead) Work(cmd *wire.Command) int {
	if result := cmd.GetResult(); result != "" {
		return la.WorkOfResult(result)
	}
	if k := kindOf(cmd); k.work != nil {
		return 1 + k.work(la, cmd)
	}
	return 1
}

// WorkOfResult is Work for a packed result.
func (la *lookahead) WorkOfResult(packed string) int {
	return rules.Work(packed) + la.workOfResult(packed)
}

func (la *lookahead) workOfGrant(g *wire.Grant) int {
	return la.workOfRound(g.GetTable(), Cell{Partition: g.GetPartition(), Window: g.GetWindow()}, g.GetPositions(), g.GetRound())
}

func (la *lookahead) workOfMergeStep(step *wire.MergeStep) int {
	cell, positions := Cell{Partition: step.GetPartition(), Window: step.GetWindow()}, step.GetPositions()
	if m := la.jobs.Merge(JobID(step.GetMerge())); m != nil {
		cell, positions = m.Span().Cell, m.saved.GetPositions()
	}
	return la.workOfRound(step.GetTable(), cell, positions, step.GetRound())
}

func (la *lookahead) workOfNarrow(req *wire.Narrow) int {
	if j := la.jobs.waiting[JobID(req.GetJob())]; j != nil && j.merge != nil {
		return workToUnpack(j.merge.Runs())
	}
	return 0
}

// workOnJobs is the work of a request that may visit each job of its table.
func workOnJobs[R rules.Named](la *lookahead, req R) int {
	if t := la.tables.Table(req.GetTable()); t != nil {
		return len(t.jobList) / jobsPerWork
	}
	return 0
}

func (la *lookahead) workOfAlter(req *tampv1.AlterTableRequest) int {
	if req.GetFormatOptions() != "" {
		return workOnJobs(la, req) + la.workToCloseIngests(req.GetTable())
	}
	return workOnJobs(la, req)
}

func (la *lookahead) workOfDrop(req *tampv1.DropTableRequest) int {
	return workOnJobs(la, req) + la.workToCloseIngests(req.GetTable())
}

func (la *lookahead) workToCloseIngests(table string) int {
	if la.tables.Table(table) == nil {
		return 0
	}
	return la.leases.OpenLeases() / leasesPerWork
}

// HiddenWork returns what the last entry cost beyond its size.
func (rd *Reader) HiddenWork() int { return rd.hiddenWork }

// TriedWork returns what all tries of replacements' needs have cost. Each reads as much as its apply will.
func (rd *Reader) TriedWork() int { return rd.triedWork }

func (la *lookahead) workOfResult(packed string) int {
	token := wire.TokenOfResult(packed)
	id := token.Table
	if l := la.leases.open.find(token.Counter); l != nil && l.job != nil {
		if l.job.merge == nil {
			return 0
		}
		if l.job.Slice() != nil {
			return l.job.workOfSlice()
		}
		return workToEdit(l.table.Around(la.spanChangedBy(l.job), 0, nil))
	} else if l != nil {
		id = l.table.state.TableID
	}
	var result wire.Result
	result.Unpack(packed)
	if result.Rare == nil {
		return 0
	}
	t := la.tables.table(id)
	if t == nil {
		return 0
	}
	work := len(t.jobList) / jobsPerWork
	if r := result.Rare.GetReplace(); r != nil {
		if scan := t.scanCells(r.GetCells(), probedRuns, probedRuns/table.RunsPerSeek); scan.whole {
			return work + scan.work()
		}
		return work + t.mostWorkToScan(r.GetCells())
	}
	return work
}

func (t *Table) mostWorkToScan(cells *tampv1.Cells) int {
	scan := cellScan{runs: int(min(t.state.Size.Runs, maxReplacedRuns))}
	if cells.Partition == nil {
		scan.seeks = min(2*scan.runs, maxReplacementSeeks)
	}
	return scan.work()
}

func (la *lookahead) workOfRound(table uint64, cell Cell, positions []uint64, round *wire.MergeRound) int {
	t := la.tables.table(TableID(table))
	if t == nil || len(positions) == 0 || round == nil {
		return 0
	}
	s := Span{Cell: cell, First: Position(positions[0]), Last: Position(positions[len(positions)-1])}
	work := len(round.GetParts()) + workToUnpack(t.Around(s, 0, nil))
	for _, part := range round.GetParts() {
		work += len(part.GetSlices())
	}
	return work
}

func workToUnpack(runs []Run) int { return workOn(runs, filesPerWork) }

func workToEdit(runs []Run) int { return workOn(runs, editedFilesPerWork) }

// workOn counts bytes as well as files, since keys can make one file's metadata a hundred times another's.
func workOn(runs []Run, perWork int) int {
	files, bytes := 0, 0
	for i := range runs {
		files, bytes = files+int(runs[i].Facts().Files), bytes+runs[i].PackedBytes()
	}
	return files/perWork + bytes/bytesPerWork
}
