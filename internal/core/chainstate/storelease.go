package chainstate

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A shard serves for no longer after a look at the store than a recovery would wait. The recovery reads the length from the
// chain, so a longer lease counts only once the chain has it.
//
// Suppose that an operator raises the lease from 30 s to 10 minutes while the store is down. A restore would find 30 s in
// the store, and serve after that long. So the shard keeps to 30 s until a link with the change is settled.

// DefaultLeaseMs is the length of the store lease unless the settings give one.
const DefaultLeaseMs = 30_000

// LeaseMs returns the length of the store lease by the settings. It is 0 if the lease is off.
func LeaseMs(settings *tampv1.Settings) uint64 {
	if settings == nil || settings.StoreLeaseMs == nil {
		return DefaultLeaseMs
	}
	return settings.GetStoreLeaseMs()
}

// LeaseLength returns how long a look at the store lets the shard serve. It is 0 if the lease is off.
func (s State) LeaseLength(settings *tampv1.Settings) time.Duration {
	setMs := LeaseMs(settings)
	return time.Duration(min(setMs, cmp.Or(s.GetStoreLease().GetLeastMs(), setMs))) * time.Millisecond
}

// withLease is with for the record of the store lease.
func (s State) withLease(change func(*wire.StoreLease)) State {
	lease := cmp.Or(proto.CloneOf(s.GetStoreLease()), &wire.StoreLease{})
	if change(lease); lease.SizeVT() == 0 {
		lease = nil
	}
	return s.with(func(c *wire.Chain) { c.StoreLease = lease })
}

// ChangeLease follows a change of the setting. Turning the lease off also ends every wait.
func (s State) ChangeLease(fromMs, toMs uint64) State {
	return s.Want().withLease(func(l *wire.StoreLease) {
		for _, ms := range []uint64{fromMs, toMs} {
			if ms != 0 {
				l.LeastMs, l.MostMs = min(cmp.Or(l.LeastMs, ms), ms), max(l.MostMs, ms)
			}
		}
		if l.ChangedIn = s.Next(); toMs == 0 {
			l.WaitMs, l.Noticed, l.Suspect = 0, false, false
		}
	})
}

// settleLease forgets the earlier lengths once every later history has the present one.
func (s State) settleLease() State {
	if changedIn := s.GetStoreLease().GetChangedIn(); changedIn == 0 || !s.IsSettled(changedIn) {
		return s
	}
	return s.withLease(func(l *wire.StoreLease) { l.LeastMs, l.MostMs, l.ChangedIn = 0, 0, 0 })
}

// AwaitPredecessor begins a recovery's wait, for the longest lease that another copy of the cluster may hold. If the state
// is that of a recovery which was itself still waiting, the cluster before that one may hold a longer one.
func (s State) AwaitPredecessor(leaseMs uint64) State {
	return s.withLease(func(l *wire.StoreLease) { l.WaitMs, l.Noticed = max(l.WaitMs, l.MostMs, leaseMs), false })
}

// AwaitsPredecessor reports whether that wait has yet to end.
func (s State) AwaitsPredecessor() bool { return s.GetStoreLease().GetWaitMs() != 0 }

// PredecessorsLease returns the length of the lease that the shard waits out.
func (s State) PredecessorsLease() time.Duration {
	return time.Duration(s.GetStoreLease().GetWaitMs()) * time.Millisecond
}

// stepWait notes that the recovery's notice is in the store, or that the wait since then is over.
func (s State) stepWait(over bool) State {
	switch lease := s.GetStoreLease(); {
	case !over && s.AwaitsPredecessor() && !lease.GetNoticed():
		return s.withLease(func(l *wire.StoreLease) { l.Noticed = true })
	case over && lease.GetNoticed():
		return s.withLease(func(l *wire.StoreLease) { l.WaitMs, l.Noticed = 0, false })
	}
	return s
}

// Suspect follows the news that some shard has missed its links in the store.
func (s State) Suspect() State { return s.withLease(func(l *wire.StoreLease) { l.Suspect = true }) }

// SuspectsStore reports whether the shard has yet to hear that every shard has saved a link there since.
func (s State) SuspectsStore() bool { return s.GetStoreLease().GetSuspect() }

// clear does nothing if more news has come meanwhile.
func (s State) clear(mark uint64) State {
	if !s.SuspectsStore() || mark != s.RollbacksMark() {
		return s
	}
	return s.withLease(func(l *wire.StoreLease) { l.Suspect = false })
}

// RollbacksMark is never 0, and changes whenever the shard hears that the store has lost links.
func (s State) RollbacksMark() (mark uint64) {
	for _, r := range s.GetRollbacks() {
		mark = mark*31 + r.GetMark() + 1
	}
	return mark<<1 | 1
}
