package catalog

import (
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/packset"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// From level 5, small files of several ingests may share one object, a pack. A packed file is an ordinary file with its own token,
// and only its delete is skipped. This file counts such files, so that the collector can tell when their pack may go.
//
// Only an ingest makes a packed file known, and only its collection ends that. A merge, a drop, a backup or a rewind just turns
// one kind of known file into another, so none of them changes a count. See journal/packs.md.

// Each checkpoint has all of a shard's records, which take about 35 bytes each. Past this many, writers upload plain files.
const maxPacks = 1 << 18

var packs = registerPart("packs", func() packRecords { return packRecords{packset.New()} })

type packRecords struct{ *packset.Set }

func init() {
	register[*wire.Command_Packs]((*wire.Command).GetPacks, command[*wire.PackStep]{
		check: unchecked[*wire.PackStep], level: func(*wire.PackStep) uint32 { return wire.Level5 }, apply: (*applier).packStep,
	})
}

func (p packRecords) save() savedMessage {
	if p.Len() == 0 {
		return nil
	}
	return p.Frozen()
}

func (p packRecords) load(_ *shardState, saved []byte) error { return p.Load(saved) }

func (p packRecords) digest(*digests) uint64 { return p.Digest() }

func (p packRecords) check(ss *shardState) error {
	return errors.Join(ss.tables.checkPackTables(), p.Check(func(yield func(packname.File, TableID) bool) {
		for t := range ss.tables.TablesAfter(0) {
			for from, name := range t.state.KnownFiles {
				if f, packed := table.OwnPacked(from, name); packed && !yield(f, t.state.TableID) {
					return
				}
			}
		}
	}))
}

// isPacked is false below level 5, where the result's fault refuses it.
func (ap *applier) isPacked(req *wire.Result) bool {
	return req.Rare.GetPacked() && ap.Level() >= wire.Level5
}

// packedFilesOf yields those of a result's runs.
func packedFilesOf(runs string, from Origin) func(yield func(packname.File) bool) {
	return func(yield func(packname.File) bool) {
		for run := range runstore.Each(runs) {
			for f := range run.EachFile() {
				if file, packed := table.OwnPacked(from, f.Name); packed && !yield(file) {
					return
				}
			}
		}
	}
}

// judgePacked returns nil if a result's packed files may commit under its lease, and otherwise the answer.
func (ap *applier) judgePacked(l *lease, req *wire.Result, from Origin) *wire.Outcome {
	if l.job != nil || req.Rare.GetReplaces() != "" || req.Rare.GetReplace() != nil {
		return invalid("only an ingest that adds runs may have packed files")
	}
	reason := ap.whyNotPacked(l, req, from)
	if reason == "" && l.checkRefused(req) == nil {
		return nil
	}
	if reason == "" {
		reason = "this result was invalid earlier, and stays so under this lease"
	}
	// Its writer will commit plain files under the same token, so a delayed copy of this result must never commit.
	answer := ap.refuseForGood(l, req, invalid("%s: upload each file as an object of its own", reason))
	answer.Verdict.PacksRefused = answer.Verdict.Kind == tampv1.VerdictKind_VERDICT_KIND_INVALID
	return answer
}

func (ap *applier) whyNotPacked(l *lease, req *wire.Result, from Origin) string {
	if !l.table.state.TakesPacked() {
		return fmt.Sprintf("table %q takes no packed files", l.table.state.Spec.GetName())
	}
	if req.Producer != "" && req.Sequence <= l.table.Sequence(req.Producer) {
		// It may have the only copy of rows that the store has lost. A rebuild finds those among the table's own uploads.
		return "a replay of a sequence cannot have packed files"
	}
	records := packs.of(ap.parts)
	for f := range packedFilesOf(req.Runs, from) {
		switch r, recorded := records.Find(f.Pack); {
		case f.Pack.Shard != ap.shard || !f.Pack.Covers(l.counter) || f.Pack.Last > ap.lastCounter:
			// A pack stays only for the tokens in its range. Under a later one, the file could commit after its pack had gone.
			return fmt.Sprintf("the pack of %q is not one of this lease's", f.Plain)
		case !recorded && records.Len() >= maxPacks:
			return fmt.Sprintf("the shard has %d packs, which is the limit", maxPacks)
		case recorded && r.Owner != wire.CredentialOf(l.owner):
			return fmt.Sprintf("the pack of %q is another credential's", f.Plain)
		case r.HasCommitted(f.Number):
			return fmt.Sprintf("the range of %q in its pack has been committed before", f.Plain)
		}
	}
	return ""
}

// countPacked follows the commit of a result's runs.
func (ap *applier) countPacked(l *lease, req *wire.Result, from Origin) {
	if ap.isPacked(req) {
		for f := range packedFilesOf(req.Runs, from) {
			packs.of(ap.parts).Commit(f, wire.CredentialOf(l.owner), l.table.state.TableID)
		}
	}
}

// forgetPacked follows the collection of a record of garbage.
func (ap *applier) forgetPacked(t *Table, record garbage.Record) {
	if t.state.PacksThrough() == 0 {
		return
	}
	for from, name := range record.Files {
		f, packed := table.OwnPacked(from, name)
		if !packed {
			continue
		}
		if r := packs.of(ap.parts).Forget(f, t.state.TableID); r.Known == 0 && ap.history.waitsForOperator(r) {
			ap.history.countEarlierAgain()
		}
	}
}

// isEarlierPack reports whether a pack's uncommitted files may have committed in another history.
func (hist *shardHistory) isEarlierPack(p packname.Pack) bool {
	return p.Incarnation != hist.Incarnation() || !hist.sweptTokens().Has(p.First) || hist.doubtedTokens().HasAny(p.First, p.Last)
}

// waitsForOperator reports whether a recorded pack has a file whose commit a recovery may have lost, and that nobody has given up.
func (hist *shardHistory) waitsForOperator(r packset.Record) bool {
	return !r.IsComplete() && hist.isEarlierPack(r.Pack) && r.Last >= hist.removedBelow()
}

func (ap *applier) packStep(step *wire.PackStep) *wire.Outcome {
	for _, path := range step.GetDeleted() {
		if p, ok := packname.ParsePath(ap.Settings().GetRoot(), path); ok {
			packs.of(ap.parts).Remove(p)
		}
	}
	ap.endPacks(TableID(step.GetUnpackedTable()), step.GetUnpackedRevision())
	return &wire.Outcome{}
}

// withPlainNames returns a lost ingest's runs as a salvage copies them: each file is an object of its own.
func withPlainNames(runs string) string {
	var renamed []byte
	wasPacked := false
	for run := range runstore.Each(runs) {
		files := run.AppendFiles(nil)
		for i := range files {
			plain := rules.PlainName(files[i].Name)
			files[i].Name, wasPacked = plain, wasPacked || plain != files[i].Name
		}
		renamed = runstore.AppendPartial(renamed, run.Place, files)
	}
	if !wasPacked {
		return runs
	}
	return string(renamed)
}
