package catalog

import (
	"bytes"
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// churn ingests two runs and merges them, n times. It leaves the last job running.
func churn(t testing.TB, c *Catalog, n int) {
	one := func(cmd *wire.Command) *wire.Outcome {
		o := c.Apply(&wire.Entry{TimeMs: c.state.timeMs + 1000, Commands: []*wire.Command{cmd}})[0]
		if o.GetRefusal() != nil || o.GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_INVALID {
			t.Fatal(o)
		}
		return o
	}
	commit := func(o *wire.Outcome, window int64, rows uint64, names ...string) {
		req := &tampv1.CommitRequest{Token: o.GetLease().GetToken()}
		for _, name := range names {
			f := &tampv1.File{Path: rules.Prefix(o.GetRoot(), TableID(o.GetTableId()), req.GetToken()) + name, Bytes: 1, Rows: rows}
			req.Runs = append(req.Runs, &tampv1.Run{Window: window, Files: []*tampv1.File{f}})
		}
		one(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
	}
	spec := &tampv1.TableSpec{Name: "t", Format: "f"}
	one(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	for i := range n {
		table := c.Reader().Table("t")
		window, first := int64(table.state.LastPosition), table.state.LastPosition+1
		commit(one(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}), window, 1, "a", "b")
		grant := &wire.Grant{Table: uint64(table.ID()), Window: window, Positions: []uint64{uint64(first), uint64(first + 1)}, Call: uint64(first), Build: []string{"", "v1", "v2"}[i%3]}
		if lease := one(&wire.Command{Op: &wire.Command_Grant{Grant: grant}}); i < n-1 {
			commit(lease, 0, 2, "c")
		}
	}
}

func TestFrozenStateIgnoresLaterChanges(t *testing.T) {
	c := New(0, 1, nil)
	churn(t, c, 3000)
	want, frozen := snapshotOf(t, c), c.Storage().Freeze()
	churn(t, c, 3000)
	c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Collected{Collected: collectedThrough(c, 4000)}}}})
	var got bytes.Buffer
	if _, err := frozen.WriteTo(&got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("the frozen state changed (%v)", err)
	}
	if left := reloaded(t, c).Reader().GarbageFiles(); left != 2*(5998-4000) {
		t.Fatalf("%d garbage files are left", left)
	}
}

func collectedThrough(c *Catalog, n uint64) *wire.Collected {
	return &wire.Collected{Table: uint64(c.Reader().Table("t").ID()), Through: n, Incarnation: c.Reader().Incarnation()}
}

func TestVerdictsAreKeptForTheirTimeAndThenForgotten(t *testing.T) {
	c := New(0, 1, nil)
	churn(t, c, 2000) // A token closes every 2 s.
	if oldest := c.state.lastCounter - 300; c.state.leases.verdicts.lookUp(oldest).end() != endCommitted {
		t.Fatal("a verdict of ten minutes ago is forgotten")
	}
	if c.state.leases.verdicts.lookUp(1).end() != endUnknown || c.state.leases.verdicts.pages.Len() > 2 {
		t.Fatalf("%d pages are kept", c.state.leases.verdicts.pages.Len())
	}
}

func TestLoadRefusesCutAndNewerSnapshots(t *testing.T) {
	c := New(0, 1, nil)
	churn(t, c, 3)
	saved := snapshotOf(t, c)
	for n := 0; n < len(saved); n += 1 + n/50 {
		if _, err := Load(bytes.NewReader(saved[:n])); err == nil {
			t.Fatalf("%d of %d bytes loaded", n, len(saved))
		}
	}
	saved[0]++
	if _, err := Load(bytes.NewReader(saved)); !errors.Is(err, ErrNewerFormat) {
		t.Fatal(err)
	}
}

func FuzzLoad(f *testing.F) {
	c := New(0, 1, nil)
	f.Add(snapshotOf(f, c))
	churn(f, c, 3)
	f.Add(snapshotOf(f, c))
	f.Fuzz(func(t *testing.T, saved []byte) {
		if c, err := Load(bytes.NewReader(saved)); err == nil {
			snapshotOf(t, c)
		}
	})
}

// Whatever passes Check must apply without a panic and keep the invariants.
func FuzzCommand(f *testing.F) {
	token := &tampv1.Token{Incarnation: 1, Counter: 6}
	for _, cmd := range []*wire.Command{
		{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: token, Cause: 3, BadPath: "tamp/00000001/64/5-a"}}},
		{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: 64}}},
		{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Policy: &tampv1.Policy{FanIn: 2}}}},
		{Op: &wire.Command_Collected{Collected: &wire.Collected{Table: 64, Through: 9, Hold: []uint64{1}, Incarnation: 1}}},
	} {
		b, _ := cmd.MarshalVT()
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		cmd := &wire.Command{}
		if cmd.UnmarshalVT(b) != nil || CheckCommand(cmd) != nil || cmd.GetClaim() != nil {
			return
		}
		applyTwice(t, cmd)
	})
}

// The same goes for rules.CheckCommit.
func FuzzCommit(f *testing.F) {
	token := &tampv1.Token{Incarnation: 1, Counter: 6}
	for _, req := range []*tampv1.CommitRequest{
		{Token: token, Drops: &tampv1.Drops{Overwritten: 2}},
		{Token: token, Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: "tamp/00000001/64/6-x", Bytes: 1, Rows: 2}}}}},
	} {
		b, _ := req.MarshalVT()
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if req := new(tampv1.CommitRequest); req.UnmarshalVT(b) == nil && rules.CheckCommit(req) == nil {
			applyTwice(t, &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
		}
	})
}

func applyTwice(t *testing.T, cmd *wire.Command) {
	c := New(0, 1, nil)
	churn(t, c, 3)
	c.Apply(&wire.Entry{Commands: []*wire.Command{cmd, cmd}})
	reloaded(t, c)
}
