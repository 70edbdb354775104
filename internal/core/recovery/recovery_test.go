package recovery

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

func TestAMarkerVouchesOnlyForItsOwnWriteAndTheNext(t *testing.T) {
	mark := func(boot, syncs uint64) *wire.SyncMarker { return &wire.SyncMarker{Boot: boot, Syncs: syncs} }
	disk := &wire.DiskState{Marker: mark(1, 10), PreviousMarker: mark(1, 9)}
	for _, c := range []struct {
		name   string
		state  *wire.DiskState
		marker *wire.SyncMarker
		want   bool
	}{
		{"the same write", disk, mark(1, 10), true},
		{"a crash before the marker moved", disk, mark(1, 9), true},
		{"an old copy", disk, mark(1, 11), false},
		{"a copy from another boot, with more syncs", disk, mark(2, 3), false},
		{"a reboot", disk, nil, false},
		{"a wiped disk", nil, mark(1, 10), false},
		{"a wiped disk after a reboot", nil, nil, false},
		{"a recovery that had begun", &wire.DiskState{}, mark(1, 10), false},
	} {
		if got := Intact(c.state, c.marker); got != c.want {
			t.Errorf("%s: intact is %v", c.name, got)
		}
	}
}

func TestACopyFallsBackAndFailsWhenItsDonorChanges(t *testing.T) {
	last, commit := Position{Index: 9, Term: 2}, Position{Index: 5, Term: 1}
	c := NewCopy(Proof{Donor: 2, Target: Position{Index: 30, Term: 3}}, last, commit, 7)
	offer, state := &wire.SnapshotOffer{Ticket: 1, Index: 18}, Position{Index: 20, Term: 3}
	for _, want := range []Position{last, commit} {
		request := c.Request()
		lacking := &wire.Fetched{Id: request.GetId(), Offer: offer}
		if PositionOf(request.GetAfter()) != want || !c.Expects(2, lacking) || c.Expects(3, lacking) || !c.Add(lacking) {
			t.Fatalf("the copy did not try from %v", want)
		}
		if c.Expects(2, lacking) {
			t.Fatal("a repeated answer is expected again")
		}
	}
	if c.Offer != offer || c.Done() {
		t.Fatalf("the copy does not wait for the donor's state: %+v", c)
	}
	if c.StartFrom(state); !c.Whole || c.End() != state || c.Done() {
		t.Fatalf("the copy did not start from the snapshot: %+v", c)
	}
	if c.Add(&wire.Fetched{Found: true}) {
		t.Error("the copy goes on from a donor whose log ends before the target")
	}
}
