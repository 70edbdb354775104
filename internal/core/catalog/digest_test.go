package catalog

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheDigestShowsOneChangedByteOfAFilesName(t *testing.T) {
	c := newBackedUp()
	c.fill(3000, 100)
	saved := snapshotOf(t, c.Catalog)
	damaged, err := Load(bytes.NewReader(bytes.Replace(saved, []byte("77.sst"), []byte("77.ssu"), 1)))
	if err != nil {
		t.Fatal(err)
	}
	sound := reloaded(t, c.Catalog)
	want := c.Storage().FreshDigest()
	if got := sound.Storage().FreshDigest(); got != want {
		t.Errorf("a replica that loaded a snapshot has %v, not %v", got, want)
	}
	if got := damaged.Storage().FreshDigest(); got == want {
		t.Errorf("a damaged replica has %v, and a sound one %v", got, want)
	}
}

func TestTheDigestShowsADifferenceInALeasesDeadline(t *testing.T) {
	c := New(0, 1, nil)
	applyOne(c, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	pin := applyOne(c, &wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}}).GetLease().GetToken()
	sound := c.Storage().Digest()
	c.state.leases.open.find(pin.GetCounter()).deadlineMs ^= 1 << 12
	if c.Storage().Digest() == sound {
		t.Error("a replica with a flipped bit has the digest of a sound one")
	}
}

func TestDamageToATableThatIsIdleShowsInAFreshDigest(t *testing.T) {
	c := New(0, 1, nil)
	for i := range 2 * revisitedTables {
		applyOne(c, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: fmt.Sprint("t", i), Format: "f"}}}})
	}
	sound := reloaded(t, c)
	for _, name := range []string{"t0", fmt.Sprint("t", 2*revisitedTables-1)} {
		for _, differs := range []bool{true, false} {
			c.Reader().Table(name).state.Version ^= 1 << 10
			var same bool
			for range 3 {
				same = c.Storage().FreshDigest() == sound.Storage().FreshDigest()
			}
			if same == differs {
				t.Errorf("with %s damaged: %v, the digests are the same: %v", name, differs, same)
			}
		}
	}
}

func TestNothingIsDeletedWhileReplicasDiffer(t *testing.T) {
	c := New(0, 1, nil)
	churn(t, c, 3)
	c.Apply(&wire.Entry{TimeMs: c.state.timeMs + 3_600_000})
	for _, step := range []struct {
		found    *wire.Divergence
		deleting bool
	}{
		{&wire.Divergence{Members: []uint64{2}}, false},
		{&wire.Divergence{}, true},
	} {
		c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Divergence{Divergence: step.found}}}})
		c = reloaded(t, c)
		due, orphans := collect.OpenGarbage(c.Reader().DueGarbage(1)), collect.NewSweep(c.Reader().Sweep([]TableID{rules.MaxShards})).Orphans([]string{"tamp/00000001/64/1-orphan"})
		if (len(due) > 0) != step.deleting || (len(orphans) > 0) != step.deleting {
			t.Errorf("after %v, %d tables have garbage due, and the orphans are %v", step.found, len(due), orphans)
		}
	}
}
