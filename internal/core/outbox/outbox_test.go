package outbox

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type replica struct {
	*Outbox
	catalog *catalog.Catalog
	now     time.Duration
}

func newReplica() *replica {
	return &replica{Outbox: New(1), catalog: catalog.New(0, 1, &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid"}})}
}

// apply takes a second. The data stands for the entry.
func (r *replica) apply(data []byte, cmd *wire.Command) {
	r.catalog.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})
	r.Applied(r.now, 0, data, r.catalog.Reader(), true)
	r.now += time.Second
}

func (r *replica) change(data []byte) {
	r.apply(data, &wire.Command{Op: &wire.Command_Expire{Expire: &wire.Expire{}}})
}

func (r *replica) cutAt(name string) {
	r.apply([]byte(name), &wire.Command{Op: &wire.Command_Chain{Chain: &wire.ChainStep{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: name}}}}})
}

func (r *replica) settle(name string, count uint64) {
	step := &wire.ChainStep{Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: name, Count: count}}}
	r.apply([]byte("s"), &wire.Command{Op: &wire.Command_Chain{Chain: step}})
}

func (r *replica) status() *tampv1.ChainStatus {
	status := &tampv1.ChainStatus{}
	r.Describe(r.now, 5000, status)
	return status
}

func TestALinkCoversTheCutsThatWereNeverWritten(t *testing.T) {
	r := newReplica()
	r.cutAt("1-1")
	r.settle("1-1", 1)
	r.change([]byte("a"))
	r.cutAt("1-2")
	r.change([]byte("b"))
	r.cutAt("2-1")
	r.change([]byte("c"))
	if entries, ok := r.Log("1-1", "2-1"); !ok || string(bytes.Join(entries, []byte(" "))) != "s a 1-2 b 2-1" || r.HasLogAfter("0-1") {
		t.Errorf("the link has %q", entries)
	}
	if got := r.status(); got.UnsettledMs != 5000 || got.Late {
		t.Errorf("before it is settled, the status is %v", got)
	}
	r.settle("2-1", 3)
	if got := r.status(); got.UnsettledMs != 2000 || got.UnsettledBytes != 2 || r.HasLogAfter("1-1") || !r.HasLogAfter("2-1") {
		t.Errorf("once it is, the status is %v", got)
	}
}

func TestAnOutageCostsBoundedMemoryAndThenACheckpoint(t *testing.T) {
	r := newReplica()
	r.cutAt("1-1")
	r.settle("1-1", 1)
	r.limit = 10_000
	var crowded []bool
	for range 100 {
		if r.change(make([]byte, 1000)); r.kept > r.limit {
			t.Fatalf("it keeps %d bytes", r.kept)
		}
		crowded = append(crowded, r.Crowded())
	}
	if got := r.status(); r.HasLogAfter("1-1") || !slices.Contains(crowded, true) || got.UnsettledBytes < 100_000 || !got.Late {
		t.Errorf("the status is %v", got)
	}
	if r.cutAt("2-1"); !r.HasLogAfter("2-1") || r.kept != 0 {
		t.Errorf("after the next cut it keeps %d bytes", r.kept)
	}
}

func TestAnEntryWithAFlippedBitIsNotShipped(t *testing.T) {
	r, data := newReplica(), []byte("a")
	r.cutAt("1-1")
	r.change(data)
	r.cutAt("1-2")
	data[0] ^= 1
	defer func() {
		if got := recover(); got != intact.Complaint("the entries that wait to be shipped") {
			t.Errorf("it ended with %v", got)
		}
	}()
	r.Log("1-1", "1-2")
}

func TestAShortageOfMemoryDropsTheEntriesThatWait(t *testing.T) {
	r := newReplica()
	r.cutAt("1-1")
	r.change(make([]byte, 2000))
	if r.SetBudget(0); !r.HasLogAfter("1-1") {
		t.Error("they were dropped with no shortage")
	}
	if r.SetBudget(1000); r.HasLogAfter("1-1") || r.kept != 0 {
		t.Errorf("%d bytes are kept", r.kept)
	}
}
