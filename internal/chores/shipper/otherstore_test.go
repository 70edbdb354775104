package shipper_test

import (
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
)

// misdirected is a cluster in which one member's address for the store can lead to another store.
type misdirected struct {
	onebox.Table
	odd      atomic.Uint64
	other    *onebox.Store
	lookouts map[uint64]*shipper.Lookout
}

// withMisdirected gives a test a table of shard 1. Member 1 leads shard 0, and member 2 leads shard 1.
func withMisdirected(t *testing.T, test func(*misdirected)) {
	m := &misdirected{other: onebox.NewStore(), lookouts: map[uint64]*shipper.Lookout{}}
	options := onebox.Options{
		Members: 3, Shards: 2,
		Lookout: func(member uint64, l *shipper.Lookout) { m.lookouts[member] = l },
		StoreOf: func(member uint64) *onebox.Store { return map[uint64]*onebox.Store{m.odd.Load(): m.other}[member] },
	}
	inCluster(t, options, func(c onebox.Table) {
		m.Table = inShard(c, 1)
		m.lead(0, 1)
		m.lead(1, 2)
		m.Ingest(1)
		time.Sleep(10 * time.Second)
		test(m)
	})
}

// lead does what the balancer would.
func (m *misdirected) lead(id uint32, member uint64) {
	for m.Leader(id) != member {
		if leader := m.Leader(id); leader != 0 {
			m.On(leader, id, func(s *shard.Shard) { s.HandOver(member) })
		}
		time.Sleep(time.Second)
	}
}

func (m *misdirected) wantNamed(odd uint64) {
	m.T.Helper()
	for member, l := range m.lookouts {
		if l.HasOtherStore() != (member == odd) {
			m.T.Fatalf("member %d says that it has another store: %v", member, l.HasOtherStore())
		}
	}
}

func (m *misdirected) wantAllSaved() {
	m.T.Helper()
	time.Sleep(10 * time.Second)
	if saved, has := len(restorable(m.Table)), m.Info().GetFiles(); uint64(saved) != has {
		m.T.Fatalf("the real store has %d of the table's %d files", saved, has)
	}
}

func TestAMemberThatSavesInACopyOfTheBucketFindsItselfOut(t *testing.T) {
	for name, keepsUp := range map[string]bool{"a stale copy": false, "a mirror": true} {
		t.Run(name, func(t *testing.T) {
			withMisdirected(t, func(m *misdirected) {
				m.other.Mount(m.Store.Copy())
				if keepsUp {
					m.Store.After(func(onebox.Request) error {
						real := m.Store.Copy()
						m.other.Edit(func(d onebox.Disk) { maps.Copy(d, real) })
						return nil
					})
				}
				m.odd.Store(2)
				for range 10 {
					m.Ingest(1)
					time.Sleep(time.Second)
				}
				m.wantNamed(2)
				m.lead(1, 3)
				m.wantAllSaved()
				wantService(m.Table, time.Minute)
				m.wantNamed(2)
				m.odd.Store(0)
				time.Sleep(3 * time.Second)
				m.wantNamed(0)
			})
		})
	}
}

func TestOneMembersEmptyStoreStopsNoShard(t *testing.T) {
	for name, odd := range map[string]uint64{"the leader of shard 0": 1, "the leader of shard 1": 2} {
		t.Run(name, func(t *testing.T) {
			withMisdirected(t, func(m *misdirected) {
				m.odd.Store(odd)
				m.Ingest(1)
				time.Sleep(10 * time.Second)
				m.wantNamed(odd)
				wantService(m.Table, storeLease)
				m.lead(uint32(odd-1), 3)
				m.wantAllSaved()
			})
		})
	}
}

func TestAStoreThatIsEmptyForAllIsNoMembersFault(t *testing.T) {
	withMisdirected(t, func(m *misdirected) {
		m.Store.Mount(onebox.Disk{})
		if served := servesFor(m.Table); served > 6*time.Second {
			t.Errorf("it served for %v beside an empty store", served)
		}
		wantNoService(m.Table, time.Minute)
		m.wantNamed(0)
	})
}
