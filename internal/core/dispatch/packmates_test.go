package dispatch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// newPackedRig has tables with packs, and a fan-in of 2. Each is named by a letter.
func newPackedRig(t *testing.T, tables string) *rig {
	r := newRig(t, nil)
	for _, name := range tables {
		spec := &tampv1.TableSpec{Name: string(name), Format: "f", Policy: &tampv1.Policy{FanIn: 2}, Packs: tampv1.Packs_PACKS_ON}
		r.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	}
	return r
}

// flush fills a block in a cell for each letter, from two packs. Their windows count up from the first.
func (r *rig) flush(tables string, firstWindow int64) {
	for range 2 {
		var leases []*wire.Outcome
		for _, name := range tables {
			begin := &tampv1.BeginIngestRequest{Table: string(name), Capabilities: []string{"f+packs"}}
			leases = append(leases, r.apply(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: begin}}))
		}
		first, n := leases[0].GetLease().GetToken().GetCounter(), uint32(len(leases))
		pack := packname.Pack{First: first, Last: first + uint64(n) - 1, Files: n, Bytes: n}
		for i, lease := range leases {
			req := &tampv1.CommitRequest{Token: lease.GetLease().GetToken()}
			path := rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), req.GetToken()) +
				packname.File{Pack: pack, Number: uint32(i), Offset: uint32(i), Bytes: 1, Plain: "0"}.Name()
			file := &tampv1.File{Path: path, Bytes: 1, Rows: 1, Tombstones: new(uint64), Checksum: new(uint32)}
			req.Runs = []*tampv1.Run{{Window: firstWindow + int64(i), Files: []*tampv1.File{file}}}
			r.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
		}
	}
}

// claims returns what some workers of two slots get in turn: each job's table, the hundreds of its window, and its packmates.
func (r *rig) claims(workers string) string {
	var got []string
	for _, worker := range workers {
		r.calls++
		r.SetTime(r.now)
		g := r.Plan(&wire.Claim{Call: r.calls, Poll: &tampv1.PollRequest{Formats: []string{"f", "f+packs"}, Worker: string(worker), Slots: 2}}, 1)
		if g == nil {
			got = append(got, "none")
			continue
		}
		packmates := r.Packmates()
		got = append(got, fmt.Sprint(r.grant(g).GetLease().GetTable().GetName(), g.GetWindow()/100, "+", packmates))
	}
	return strings.Join(got, " ")
}

func TestAWorkerGetsThePackmatesOfItsJobAndNoneWaitsForIt(t *testing.T) {
	for workers, want := range map[string]string{
		"xyxyxyx": "a1+2 b2+2 c1+1 d2+1 e1+0 f2+0 none",
		"xyzzzzz": "a1+2 b2+2 c1+1 e1+0 d2+1 f2+0 none",
	} {
		r := newPackedRig(t, "abcdef")
		r.flush("ace", 100)
		r.flush("bdf", 200)
		// The tables take turns in this order.
		for _, name := range "abcdef" {
			r.table(r.catalog.Reader().Table(string(name))).requeue()
		}
		if got := r.claims(workers); got != want {
			t.Errorf("workers %s got %s, want %s", workers, got, want)
		}
	}
}

func TestPackmatesKeepToTheirTablesShare(t *testing.T) {
	r := newPackedRig(t, "ab")
	r.flush(strings.Repeat("a", 90), 100)
	for i := range int64(50) {
		r.flush("b", 200+i)
	}
	// Each of these workers could have a streak of four.
	got := r.claims(strings.Repeat("stuvwxyz", 8))
	lead := 0
	for job := range strings.FieldsSeq(got) {
		if lead += map[byte]int{'a': 1, 'b': -1}[job[0]]; lead > 4 || lead < -1 {
			t.Fatalf("table a is %d jobs ahead: %s", lead, got)
		}
	}
	if got := r.claims("qqqqqqqqqqqqqqqq"); !strings.Contains(got, "a1+1 a1+0 b2+0") {
		t.Errorf("a lone worker got no streak, or it did not end: %s", got)
	}
}
