package replica_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// fallBehind stops a follower until the others have dropped the entries that it needs.
func fallBehind(w *world) *node {
	n := w.follower()
	n.crash()
	w.run(15 * time.Second)
	return n
}

func TestAMemberCatchesUpWithOneSnapshotHoweverManyAreSavedMeanwhile(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"intact": func(*node) {},
		"wiped":  func(n *node) { n.loseDisk(fakeDisk{}) },
	} {
		w := running(t, 1, 3)
		n := fallBehind(w)
		harm(n)
		w.entriesAtOnce, w.fetchTime = 10, 20*time.Second
		saves := w.tally.saves
		n.start()
		w.require(t, w.progresses(40*time.Second), "the "+name+" member did not catch up")
		w.require(t, w.tally.fetches == 1 && w.tally.saves > saves+20, "the "+name+" member needed more than one snapshot")
	}
}

func TestAMemberThatIsSlowToStoreItsCopyNeedsNoOther(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"intact": func(*node) {},
		"wiped":  func(n *node) { n.loseDisk(fakeDisk{}) },
	} {
		w := running(t, 1, 3)
		n := fallBehind(w)
		harm(n)
		w.entriesAtOnce, w.fetchTime = 10, 2*time.Second
		n.start()
		w.run(time.Second)
		quick := n.syncTime
		n.syncTime = 15 * time.Second
		w.run(3 * time.Second)
		w.require(t, n.writing != nil && n.writing.State.GetSnapshot() != nil, "the "+name+" member is not storing a copy")
		n.syncTime = quick
		w.require(t, w.progresses(40*time.Second), "the "+name+" member did not catch up")
		w.run(10 * time.Second)
		w.require(t, w.tally.fetches == 1, "the "+name+" member needed more than one snapshot")
	}
}

func TestAChangeOfLeaderWastesNoCopiedSnapshot(t *testing.T) {
	w := running(t, 1, 3)
	n := fallBehind(w)
	w.fetchTime = 10 * time.Second
	n.start()
	w.run(time.Second)
	old := w.leader()
	old.deliver(func() { old.replica.TransferLeadership(0) })
	w.require(t, w.progresses(20*time.Second) && w.leader() != old && w.tally.fetches == 1, "the copy was repeated")
}

func TestACopyIsOfTheDonorsPresentState(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"intact": func(*node) {},
		"wiped":  func(n *node) { n.loseDisk(fakeDisk{}) },
	} {
		w := running(t, 1, 3)
		n := fallBehind(w)
		harm(n)
		w.writing = 0
		w.run(time.Second)
		donor := w.leader()
		applied := donor.replica.Status().Applied
		w.require(t, donor.disk.state.GetSnapshot().GetIndex() < applied, "the donor has just saved, so this shows nothing")
		n.start()
		w.require(t, w.runUntil(10*time.Second, func() bool {
			return n.machine.state == donor.machine.state && n.disk.state.GetSnapshot().GetIndex() == applied
		}),
			"the "+name+" member did not store the present state")
	}
}

func TestARestartAfterTruncationGoesOnFromTheSnapshot(t *testing.T) {
	w := running(t, 1, 3)
	for range 3 {
		w.run(10 * time.Second)
		for _, n := range w.nodes {
			w.require(t, n.disk.state.GetSnapshot() != nil && len(n.disk.entries) < 250, "the stored log was not truncated")
			w.require(t, n.replica.Status().LogBytes < 2*w.floor, "the log in memory was not truncated")
		}
		w.powerCut()
		w.startAll()
		w.require(t, w.progresses(2*time.Second), "the group did not resume")
	}
}

func TestALargeStateIsSavedRarelyAndNotByAllAtOnce(t *testing.T) {
	w := running(t, 1, 3)
	w.snapshotExtraSize, w.entryBytes = 2_000_000, 10_000
	var last time.Duration
	saves, together := 0, 0
	w.runUntil(60*time.Second, func() bool {
		if w.tally.saves > saves {
			if saves > 3 && w.now-last < w.snapshotTime {
				together++
			}
			saves, last = w.tally.saves, w.now
		}
		return false
	})
	logged := w.lineage(0).count * uint64(w.entryBytes)
	for _, n := range w.nodes {
		saved := (n.replica.Status().Snapshots - 1) * w.snapshotExtraSize
		w.require(t, saved > logged && saved < logged*21/10, "snapshots do not cost one to two times the log")
	}
	w.require(t, together < saves/5, "the members save together")
}

func TestAStalledDiskBoundsEveryLog(t *testing.T) {
	w := running(t, 1, 3)
	w.leader().stalledUntil = w.now + 15*time.Second
	w.entryBytes = 1 << 20
	var largest uint64
	w.runUntil(15*time.Second, func() bool {
		for _, n := range w.nodes {
			largest = max(largest, n.replica.Status().LogBytes)
		}
		return false
	})
	t.Logf("largest log: %d MiB, of %d MiB committed", largest>>20, w.lineage(0).count)
	w.require(t, w.lineage(0).count > 550 && largest < 300<<20, "commits stopped, or a log kept growing")
	w.entryBytes = 8
	w.require(t, w.progresses(5*time.Second), "the member did not come back")
}

func TestAShardSendsOnlyItsShareOfALink(t *testing.T) {
	const shards, share = 16, 2 << 20
	w := newWorld(1, 3)
	w.shards = shards
	w.startAll()
	w.require(t, w.progresses(5*time.Second), "the group did not start")
	leader, sent := w.leader(), 0
	for _, n := range w.nodes {
		if n != leader {
			n.stalledUntil = w.now + time.Minute
		}
	}
	w.watch = func(_ *node, m *wire.RaftMessage) time.Duration {
		for _, entry := range m.GetEntries() {
			sent += len(entry.GetData())
		}
		return 0
	}
	w.entryBytes = 128 << 10
	w.run(2 * time.Second)
	if each := sent / 2; each < share || each > share+share/4 {
		t.Errorf("a follower that acknowledges nothing was sent %d bytes, want about %d", each, share)
	}
}

func TestACopyFromASilentMemberDoesNotHoldUpTheNextLeader(t *testing.T) {
	for seed := range uint64(8) {
		w := running(t, seed, 3)
		n := fallBehind(w)
		w.fetchTime = 5 * time.Second // That is how long a node waits for a silent donor.
		n.start()
		w.run(500 * ms)
		w.fetchTime = 0
		w.isolate(w.leader(), true, true)
		w.run(100 * ms)
		before := w.lineage(0).count
		w.require(t, w.runUntil(2*time.Second, func() bool { return w.lineage(0).count > before }), "a sound majority commits nothing")
	}
}
