package takeover

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file works out, for a forecast, what each table would lose. A missing file is not always a loss: if a merge wrote it, and
// the store still has that merge's inputs, then a rebuild can merge them again. The forecast asks the judge in package ancestry,
// as the rebuild's dry run does, and merges nothing.

const (
	// A shard's check lists this many tables, and only counts the others.
	maxListedTables = 500
	// Tracing one file reads all that the catalog has on its table. A shard's check stops tracing after so many records, or
	// once it has so many ancestors to look for. That bounds its time and memory when a store has lost nearly everything.
	maxTracedRecords, maxAncestors = 20_000_000, 200_000
)

// A missingFile is a live file that the store lacks.
type missingFile struct {
	path      string
	rows      uint64
	hasDigest bool
	// Nil if the check had no room to trace the file.
	trace *tampv1.FileTrace
}

// A lackingTable has the traced ones of a table's missing files. Its loss starts with the count of the others.
type lackingTable struct {
	loss  *tampv1.TableLoss
	files []missingFile
	spec  *tampv1.TableSpec
}

// forecastTables adds to a check each table whose live files a roll call has not all found.
func (p place) forecastTables(ctx context.Context, check *tampv1.StoreCheck, roll *fileset.Set, images iter.Seq[*table.Image]) error {
	if roll.AllTicked() {
		return nil
	}
	var lacking []lackingTable
	tracer := tracer{ancestors: map[string]bool{}}
	for image := range images {
		if missing := setOf(roll.Unticked(image.LiveSizes)); missing.Len() > 0 {
			lacking = append(lacking, tracer.trace(image, missing))
		}
	}
	stored, err := collector.Sizes(ctx, p.Env, p.store, slices.Sorted(maps.Keys(tracer.ancestors)))
	if err != nil {
		return p.cannotRead(err)
	}
	for _, t := range lacking {
		for _, file := range t.files {
			t.judge(file, func(path string) bool { _, has := stored[path]; return has })
		}
		noteLoss(check, t.loss)
	}
	return nil
}

// A tracer gathers the ancestors of one shard's missing files.
type tracer struct {
	ancestors map[string]bool
	records   uint64
}

func (t *tracer) trace(image *table.Image, missing *fileset.Set) lackingTable {
	info := image.Info()
	found := lackingTable{loss: &tampv1.TableLoss{Table: image.Spec().GetName()}, spec: image.Spec()}
	for run := range image.Runs {
		for f := range run.EachFile() {
			switch path := image.Path(f.Origin, f.Name); {
			case !missing.Has(path, f.Bytes):
			case t.records >= maxTracedRecords || len(t.ancestors) >= maxAncestors:
				found.loss.UntracedFiles, found.loss.UntracedRows = found.loss.UntracedFiles+1, found.loss.UntracedRows+f.Rows
			default:
				file := missingFile{path, f.Rows, f.Has(runstore.HasDigest) || f.Has(runstore.HasColumnDigest), catalog.Trace(image, &tampv1.TraceFileRequest{Path: path})}
				for _, merge := range file.trace.GetMerges() {
					for _, input := range merge.GetInputs() {
						t.ancestors[input] = true
					}
				}
				found.files, t.records = append(found.files, file), t.records+info.GetFiles()+info.GetGarbageFiles()
			}
		}
	}
	return found
}

// judge counts a file in the table's loss.
func (t lackingTable) judge(file missingFile, stored func(path string) bool) {
	outlook := ancestry.Case{Spec: t.spec, Trace: file.trace, Plan: ancestry.Of(file.path, file.trace, ancestry.Plain, stored), HasDigest: file.hasDigest}
	switch loss := t.loss; {
	case outlook.Hopeless() != "":
		loss.LostFiles, loss.LostRows = loss.LostFiles+1, loss.LostRows+file.rows
		isRestore := func(in *tampv1.PastIngest) bool { return rules.RestoredFrom(in.Producer) != 0 }
		loss.Replays = firstFew(slices.DeleteFunc(append(loss.Replays, file.trace.GetIngests()...), isRestore))
	case outlook.Doubt() != "":
		loss.PartialFiles, loss.PartialRows = loss.PartialFiles+1, loss.PartialRows+file.rows
	default:
		loss.RebuildableFiles++
	}
}

// addLeftOut adds to a shard's forecast the ingests which the shard has acknowledged, and the state that it would adopt lacks.
func (p *plan) addLeftOut(ctx context.Context, s *shardPlan, state *catalog.Reader) error {
	if catalog.IsUnborn(s.recovery) {
		return nil
	}
	marks, err := state.IngestMarks().MarshalVT()
	if err != nil {
		return err
	}
	own, err := p.CheckStore(ctx, &tampv1.CheckStoreRequest{Shard: s.shard, Store: p.target.location, Adopting: append([]byte{}, marks...), Forecast: true})
	check := s.report.Files
	// The shard's total also has the tables that it has not listed.
	total := cmp.Or(proto.CloneOf(check.Total), &tampv1.TableLoss{})
	for _, loss := range own.GetTables() {
		noteLoss(check, loss)
	}
	if own.GetTotal() != nil {
		AddLoss(total, own.GetTotal())
		check.Total, check.UnlistedTables = total, check.UnlistedTables+own.GetUnlistedTables()
	}
	return err
}

// noteLeftOut counts all the rows of some lists as at risk. Whether a salvage can commit an ingest depends on the adopted table, and
// only the shard that has adopted it can judge that. So this sets apart just those that no table could take.
func noteLeftOut(check *tampv1.StoreCheck, lists []*wire.LostIngests, unlisted uint64, lacksUpload func(*wire.Ingest) bool) {
	for _, list := range lists {
		loss := &tampv1.TableLoss{Table: list.GetSpec().GetName()}
		for _, in := range list.GetIngests() {
			if loss.LeftOutRows += catalog.RowsOf(in); in.Replaced != nil || lacksUpload(in) {
				loss.UnsalvageableIngests++
			} else {
				loss.LeftOutIngests++
			}
		}
		noteLoss(check, loss)
	}
	if unlisted > 0 {
		check.Total = cmp.Or(check.Total, &tampv1.TableLoss{})
		check.Total.UnsalvageableIngests += unlisted
	}
}

// noteLoss lists a table if there is room. Otherwise it takes the place of one for which a rebuild can do less, since
// "tamp recover" rebuilds the tables that are listed, and then asks again.
func noteLoss(check *tampv1.StoreCheck, loss *tampv1.TableLoss) {
	if check.Total == nil {
		check.Total = &tampv1.TableLoss{}
	}
	AddLoss(check.Total, loss)
	switch i := slices.IndexFunc(check.Tables, func(listed *tampv1.TableLoss) bool { return listed.Table == loss.Table }); {
	case i >= 0:
		AddLoss(check.Tables[i], loss)
	case len(check.Tables) < maxListedTables:
		check.Tables = append(check.Tables, loss)
	default:
		check.UnlistedTables++
		if i := slices.IndexFunc(check.Tables, func(listed *tampv1.TableLoss) bool { return hopeOf(listed) < hopeOf(loss) }); i >= 0 {
			check.Tables[i] = loss
		}
	}
}

// hopeOf ranks tables by how likely a rebuild is to mend one of their files.
func hopeOf(loss *tampv1.TableLoss) int {
	switch {
	case loss.RebuildableFiles > 0:
		return 2
	case loss.PartialFiles+loss.UntracedFiles > 0:
		return 1
	}
	return 0
}

// AddLoss adds the counts of one loss to those of another.
func AddLoss(to, loss *tampv1.TableLoss) {
	to.RebuildableFiles += loss.GetRebuildableFiles()
	to.PartialFiles += loss.GetPartialFiles()
	to.PartialRows += loss.GetPartialRows()
	to.LostFiles += loss.GetLostFiles()
	to.LostRows += loss.GetLostRows()
	to.UntracedFiles += loss.GetUntracedFiles()
	to.UntracedRows += loss.GetUntracedRows()
	to.LeftOutIngests += loss.GetLeftOutIngests()
	to.UnsalvageableIngests += loss.GetUnsalvageableIngests()
	to.LeftOutRows += loss.GetLeftOutRows()
}

// tablesSince names the tables that the head has and a past state lacks.
func tablesSince(past, head *catalog.Reader) (names []string) {
	had := map[wire.TableID]bool{}
	for image := range past.Images() {
		had[image.ID()] = true
	}
	for image := range head.Images() {
		if !had[image.ID()] && !image.Dropped() && len(names) < maxListedTables {
			names = append(names, image.Spec().GetName())
		}
	}
	return names
}
