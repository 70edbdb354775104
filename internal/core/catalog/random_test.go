package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A scrambler makes commands that a door would pass or a leader could log, with no regard for whether they make sense.
// It aims them at the state as it was before the entry, so that many succeed and many are stale.
type scrambler struct {
	*rand.Rand
	c      *Catalog
	leases []*wire.Outcome
	paths  int
	// These make tables of many pages.
	moreWindows int64
	blobBytes   int
	joins       bool
	slices      bool
}

func pickOne[T any](s *scrambler, from []T) (one T) {
	if len(from) > 0 {
		one = from[s.IntN(len(from))]
	}
	return one
}

func (s *scrambler) cells() *tampv1.Cells {
	window := s.Int64N(2 + s.moreWindows)
	return pickOne(s, []*tampv1.Cells{{}, {MinWindow: &window}, {Partition: new(""), MinWindow: &window, MaxWindow: &window}})
}

func (s *scrambler) run(prefix string) *tampv1.Run {
	run := &tampv1.Run{Window: s.Int64N(2 + s.moreWindows)}
	for key := s.IntN(20); key < 20 && len(run.Files) < 3; key += 3 + s.IntN(3) {
		s.paths++
		run.Files = append(run.Files, &tampv1.File{
			Path: fmt.Sprint(prefix, s.paths), Bytes: 100, Rows: 2, MinKey: []byte{byte(key)}, MaxKey: []byte{byte(key + s.IntN(3))},
			Blob:       make([]byte, s.paths*s.paths*37%(s.blobBytes+1)),
			Tombstones: pickOne(s, []*uint64{nil, new(uint64(0)), new(uint64(1))}),
		})
	}
	return run
}

func (s *scrambler) round(runs []*tampv1.Run) *wire.MergeRound {
	round := &wire.MergeRound{Number: s.Uint32N(2), Purge: s.IntN(2) == 0}
	inPlace := s.IntN(2) == 0
	for _, run := range runs {
		for _, f := range run.GetFiles() {
			if inPlace && s.IntN(2) == 0 {
				round.Parts = append(round.Parts, &wire.Part{Position: run.GetPosition(), MinKey: f.GetMinKey(), MaxKey: f.GetMaxKey()})
			}
		}
	}
	if cut := byte(s.IntN(22)); !inPlace {
		round.Parts = []*wire.Part{{MaxKey: []byte{cut}}, {MinKey: []byte{cut + 1}, MaxKey: []byte{99}}}[:s.IntN(3)]
	}
	return round
}

func (s *scrambler) result(lease *wire.Outcome, t *Table) *wire.Command {
	req := &tampv1.CommitRequest{Token: lease.GetLease().GetToken()}
	prefix := rules.Prefix("tamp", TableID(lease.GetTableId()), req.GetToken())
	inputs := Unpack(lease.GetPackedInputs(), "tamp", TableID(lease.GetTableId()))
	if quarantined := pickOne(s, s.c.Reader().WaitingJobs()); len(inputs) == 0 && quarantined != nil && s.IntN(3) == 0 {
		inputs = Unpack(quarantined.inputs, "tamp", quarantined.Table.state.TableID)
		req.Replaces = inputs[0].GetFiles()[0].GetPath()
	}
	if len(inputs) == 0 {
		req.Runs = []*tampv1.Run{s.run(prefix), s.run(prefix)}[:s.IntN(3)]
		for range s.moreWindows {
			req.Runs = append(req.Runs, s.run(prefix))
		}
		if s.paths%3 == 0 {
			req.Producer, req.Sequence = "p", uint64(s.paths)
		}
		if s.IntN(8) == 0 {
			req.Replace = &tampv1.Replacement{TableId: uint64(t.state.TableID), Incarnation: s.c.Reader().Incarnation(), Cells: s.cells(), Version: new(uint64(t.state.Version))}
			for _, v := range t.scanCells(req.Replace.Cells, 1000, 1000).versions {
				req.Replace.Read = append(req.Replace.Read, &tampv1.CellVersion{Window: v.Window, Written: uint64(v.written)})
			}
		}
		return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
	}
	out := &tampv1.File{Path: prefix + "out", Bytes: 100, MinKey: []byte{99}, Tombstones: new(uint64)}
	for _, run := range inputs {
		for _, f := range run.GetFiles() {
			out.Rows, out.MinKey, out.MaxKey = out.Rows+f.GetRows(), []byte{min(out.MinKey[0], f.GetMinKey()[0])}, slices.MaxFunc([][]byte{out.MaxKey, f.GetMaxKey()}, bytes.Compare)
		}
	}
	req.Runs = []*tampv1.Run{{Files: []*tampv1.File{out}}}
	if n := s.IntN(4); n == 0 {
		req.Runs, req.Drops = nil, &tampv1.Drops{Tombstones: out.Rows}
	} else if n == 1 && out.Rows > 1 {
		out.Rows, req.Drops = out.Rows-1, &tampv1.Drops{Overwritten: 1}
	}
	return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
}

func (s *scrambler) command() *wire.Command {
	name := pickOne(s, []string{"newest", "appended"})
	t := s.c.Reader().Table(name)
	if t == nil {
		spec := &tampv1.TableSpec{Name: name, Format: "f"}
		if name == "appended" {
			spec.MergeRule = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
		}
		return &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}
	}
	if s.joins {
		if cmd := s.joinCommand(t); cmd != nil {
			return cmd
		}
	}
	if s.slices {
		if cmd := s.sliceCommand(t); cmd != nil {
			return cmd
		}
	}
	var runs []*tampv1.Run
	var positions []uint64
	id, window := uint64(t.state.TableID), t.state.HomeCell(Cell{Window: s.Int64N(2 + s.moreWindows)}).Window
	listing.Runs(t.Image(), &tampv1.ListFilesRequest{MinWindow: &window, MaxWindow: &window}, func(run *tampv1.Run) bool {
		if s.IntN(6) > 0 {
			runs, positions = append(runs, run), append(positions, run.GetPosition())
		}
		return len(runs) < 1+s.IntN(4)
	})
	lease, path := pickOne(s, s.leases[max(0, len(s.leases)-6):]), pickOne(s, pickOne(s, runs).GetFiles()).GetPath()
	job := pickOne(s, s.c.state.allJobs())
	alter := &tampv1.AlterTableRequest{Table: name, Id: id, Revision: t.state.Revision}
	switch n := s.IntN(100); {
	case n < 18:
		return &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: name}}}
	case n < 55 && lease != nil:
		return s.result(lease, t)
	case n < 65:
		g := &wire.Grant{Table: id, Window: window, Positions: positions, Call: s.Uint64(), Round: pickOne(s, []*wire.MergeRound{nil, s.round(runs)})}
		return &wire.Command{Op: &wire.Command_Grant{Grant: g}}
	case n < 73 && job != nil:
		return &wire.Command{Op: &wire.Command_Grant{Grant: &wire.Grant{Table: uint64(job.Table.state.TableID), Job: uint64(job.ID), Call: s.Uint64()}}}
	case n < 79:
		step := &wire.MergeStep{Table: id, Merge: uint64(pickOne(s, s.c.Reader().Merges()).ID()), Window: window, Positions: positions, Round: s.round(runs)}
		return &wire.Command{Op: &wire.Command_MergeStep{MergeStep: step}}
	case n < 84 && lease != nil:
		release := &tampv1.ReleaseRequest{Token: lease.GetLease().GetToken(), Cause: tampv1.ReleaseCause(s.IntN(5)), BadPath: path}
		return &wire.Command{Op: &wire.Command_Release{Release: release}}
	case n < 89 && job != nil:
		return &wire.Command{Op: &wire.Command_Narrow{Narrow: &wire.Narrow{Job: uint64(job.ID), Quarantine: uint64(pickOne(s, []Position{0, pickOne(s, job.positions)})), Path: path}}}
	case n < 90 && job != nil:
		return &wire.Command{Op: &wire.Command_CancelJob{CancelJob: &tampv1.CancelJobRequest{Table: name, Job: uint64(job.ID)}}}
	case n < 93 && len(runs) > 0:
		return &wire.Command{Op: &wire.Command_SubmitJob{SubmitJob: &tampv1.SubmitJobRequest{Table: name, Inputs: runs}}}
	case n < 94:
		return &wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: name, Id: id, Name: "n", More: s.IntN(3) == 0, Runs: []*tampv1.Run{s.run("old/")}[:s.IntN(2)]}}}
	case n < 95 && s.IntN(3) == 0:
		return &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: name, Id: id}}}
	case n < 96:
		alter.Drop = s.cells()
	case n < 98 && path != "":
		alter.Remove = &tampv1.FileRemoval{Path: path, Force: true}
	default:
		alter.MergingPaused, alter.FormatOptions = new(false), pickOne(s, []string{"", "a", "b"})
		alter.Policy = &tampv1.Policy{OwnPlanner: new(s.IntN(4) == 0), FullRunBytes: 100 << s.UintN(4)}
	}
	return &wire.Command{Op: &wire.Command_AlterTable{AlterTable: alter}}
}

// next applies an entry, and returns it as the log holds it.
func (s *scrambler) next() []byte {
	entry := &wire.Entry{TimeMs: s.c.Reader().TimeMs() + s.Int64N(500)}
	for range 1 + s.IntN(3) {
		entry.Commands = append(entry.Commands, s.command())
	}
	for _, cmd := range entry.Commands {
		s.c.Reader().Work(cmd)
	}
	data := wire.EncodeEntry(entry)
	for _, outcome := range s.c.Apply(entry) {
		if outcome.GetLease() != nil {
			s.leases = append(s.leases, outcome)
		}
	}
	return data
}

// An entry that could not be applied would stop every replica, and again at each restart.
func TestAnyLogAppliesAlikeOnALeaderAndOnAFollowerThatRestarts(t *testing.T) {
	for seed := range uint64(40) {
		s := &scrambler{Rand: rand.New(rand.NewPCG(seed, 0)), c: New(0, 1, nil)}
		s.applyBesideAFollower(t, seed)
	}
}

func (s *scrambler) applyBesideAFollower(t *testing.T, seed uint64) {
	follower := New(0, 1, nil)
	for i := range 600 {
		entry, err := wire.ReadEntry(s.next())
		if err == nil {
			_, err = follower.Replay(&entry)
		}
		if err != nil {
			t.Fatalf("seed %d, entry %d: %v", seed, i, err)
		}
		if s.IntN(20) == 0 {
			if follower = reloaded(t, follower); !bytes.Equal(snapshotOf(t, follower), snapshotOf(t, s.c)) {
				t.Fatalf("seed %d, entry %d: the replicas differ", seed, i)
			}
		}
	}
	if s.c.state.totals.GetCommittedJobs() == 0 {
		t.Errorf("seed %d committed no job", seed)
	}
}
