package logstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

// What a shard does in one process of a machine.
const (
	runs    = 'r'
	waits   = 'w'
	loads   = '-' // It never writes.
	arrives = 'a'
	departs = 'd'
	dropped = 'x'
)

// A machine starts processes on one disk after another, under one marker.
type machine struct {
	t      *testing.T
	marker *Marker
	// latest is the term of each shard's last run. No two runs share one.
	latest [testShards]uint64
	terms  uint64
}

func newMachine(t *testing.T) *machine {
	return &machine{t: t, marker: testMarkers(t).Marker(identityOf(7, 1), folderOn(vfs.NewMem()))}
}

func copyOf(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// start takes a letter for each shard. It returns a y for each that the disk counted for at the boot, or else an n.
func (m *machine) start(disk *vfs.MemFS, plan string) (counted string) {
	m.t.Helper()
	log, boots, err := folderOn(disk).OpenLog(LogConfig{Shards: testShards, Marker: m.marker, SegmentBytes: pageBytes})
	must(m.t, err)
	for shard, boot := range boots {
		state := &wire.DiskState{Term: boot.State.GetTerm(), Origin: boot.State.GetOrigin()}
		if !recovery.Intact(boot.State, boot.Marker) {
			state.Origin = recovery.Origin(boot.State, boot.Marker)
		}
		if state.Origin != wire.Origin_ORIGIN_RECOVERED {
			counted += "n"
		} else if counted += "y"; state.Term != m.latest[shard] {
			m.t.Fatalf("a disk of term %d counts for shard %d, which has run in term %d", state.Term, shard, m.latest[shard])
		}
		switch plan[shard] {
		case loads:
			continue
		case dropped:
			must(m.t, log.Forget(uint32(shard)))
			continue
		case arrives:
			m.terms++
			state.Tenure, state.Origin, state.Marker = wire.Tenure_TENURE_ARRIVING, wire.Origin_ORIGIN_OLD, &wire.SyncMarker{Boot: m.terms, Syncs: 1}
		case departs:
			state.Tenure = wire.Tenure_TENURE_DEPARTED
		case runs:
			m.terms++
			m.latest[shard] = m.terms
			state.Term, state.Origin, state.Marker = m.terms, wire.Origin_ORIGIN_RECOVERED, &wire.SyncMarker{Boot: m.terms, Syncs: 1}
		case waits:
		}
		must(m.t, log.Write(Write{uint32(shard), &replica.Write{State: state}}))
	}
	must(m.t, log.Close())
	return counted
}

func (m *machine) reboot() { m.marker = newMachine(m.t).marker }

// unaware starts a process that leaves the file of waiting shards alone, as an earlier release does.
func (m *machine) unaware(disk *vfs.MemFS, plan string) {
	own := m.marker.waiting
	m.marker.waiting = &Marker{path: own.path + "-other"}
	m.start(disk, plan)
	must(m.t, os.RemoveAll(m.marker.waiting.path))
	m.marker.waiting = own
}

func TestADiskIsOldOnlyForTheShardsThatRanWithoutIt(t *testing.T) {
	type disks struct{ right, old, empty *vfs.MemFS }
	for name, test := range map[string]struct {
		between func(*machine, disks)
		want    string
	}{
		"an empty folder":  {func(m *machine, d disks) { m.start(d.empty, "wrw-") }, "ynyy"},
		"an old copy":      {func(m *machine, d disks) { m.start(d.old, "wrw-") }, "ynyy"},
		"seats that moved": {func(m *machine, d disks) { m.start(d.old, "rwdx") }, "nynn"},
		"two starts after a reboot": {func(m *machine, d disks) {
			m.reboot()
			m.start(d.empty, "rwww")
			m.start(d.empty, "rwrw")
		}, "nyny"},
		"two wrong folders": {func(m *machine, d disks) {
			m.start(d.empty, "rwww")
			m.start(d.old, "wrww")
		}, "nnyy"},
		"an earlier release": {func(m *machine, d disks) {
			m.start(d.empty, "rwww")
			m.unaware(d.empty, "rrww")
		}, "nnnn"},
		"a run on another machine": {func(m *machine, d disks) {
			m.start(d.empty, "rwww")
			here := m.marker
			m.reboot()
			m.start(d.empty, "rrww")
			m.marker = here
			m.start(d.empty, "rwww")
		}, "nnyy"},
	} {
		t.Run(name, func(t *testing.T) {
			m, d := newMachine(t), disks{right: vfs.NewCrashableMem(), empty: vfs.NewCrashableMem()}
			m.start(d.right, "rrrr")
			d.old = copyOf(d.right)
			m.start(d.right, "rrrr")
			test.between(m, d)
			for range 2 {
				if got := m.start(d.right, "wwww"); got != test.want {
					t.Errorf("the right disk counts for %s, not %s", got, test.want)
				}
			}
		})
	}
}

func TestAShardThatWaitsAfterARebootStillKnowsAnOldCopy(t *testing.T) {
	m, right := newMachine(t), vfs.NewCrashableMem()
	m.start(right, "rrrr")
	old := copyOf(right)
	m.start(right, "rrrx")
	m.reboot()
	m.start(right, "rw--")
	m.start(vfs.NewCrashableMem(), "rwww")
	if got := m.start(old, "wwww"); got != "nnnn" {
		t.Errorf("the old copy counts for %s", got)
	}
}

func TestASecondStartOnAnOldCopyAfterARebootSparesTheRightDisk(t *testing.T) {
	m, right := newMachine(t), vfs.NewCrashableMem()
	m.start(right, "rrrr")
	old := copyOf(right)
	m.start(right, "rrrr")
	m.reboot()
	latest := m.latest
	m.latest = [testShards]uint64{1, 2, 3, 4} // After a reboot only a census can tell that a disk is old.
	m.start(old, "rwww")
	m.start(old, "rwww")
	m.start(old, "rwww")
	m.latest = latest
	if got := m.start(right, "wwww"); got != "nyyy" {
		t.Errorf("the right disk counts for the shards %s", got)
	}
}

func TestAStartOnACopyFromTheMiddleOfAMoveSparesTheRightDisk(t *testing.T) {
	m, right := newMachine(t), vfs.NewCrashableMem()
	m.start(right, "rarr")
	old := copyOf(right)
	m.start(right, "rrrr")
	m.start(old, "raww")
	m.start(old, "raww")
	if got := m.start(right, "wwww"); got != "nyyy" {
		t.Errorf("the right disk counts for the shards %s", got)
	}
}

func TestNoDiskCountsForAShardThatRanWithoutIt(t *testing.T) {
	for seed := range uint64(200) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMachine(t)
		disks := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem(), vfs.NewCrashableMem(), vfs.NewCrashableMem()}
		for range 30 {
			plan := make([]byte, testShards)
			for i := range plan {
				plan[i] = "rrwwww--dxa"[random.IntN(11)]
			}
			switch i := random.IntN(len(disks)); random.IntN(12) {
			case 0:
				disks[i] = vfs.NewCrashableMem()
			case 1, 2, 3:
				disks[i] = copyOf(disks[random.IntN(len(disks))])
			case 4:
				must(t, os.RemoveAll(m.marker.waiting.path))
			case 5:
				m.unaware(disks[i], "r"+string(plan[1:]))
			default:
				m.start(disks[i], string(plan))
			}
		}
	}
}

// killAtMarker starts a process that dies as its first shard is about to run, having written all but the marker.
func (m *machine) killAtMarker(disk *vfs.MemFS) {
	log, _, err := folderOn(disk).OpenLog(LogConfig{Shards: testShards, Marker: m.marker, SegmentBytes: pageBytes})
	must(m.t, err)
	m.marker.file, err = os.Open(m.marker.path) // It takes no write.
	must(m.t, err)
	state := &wire.DiskState{Term: m.latest[0], Origin: wire.Origin_ORIGIN_RECOVERED, Marker: &wire.SyncMarker{Boot: rand.Uint64(), Syncs: 1}}
	if err := log.Write(Write{0, &replica.Write{State: state}}); !errors.Is(err, ErrMarker) {
		m.t.Fatalf("the write ended with %v", err)
	}
	_ = log.Close()
	must(m.t, m.marker.close())
}

func TestAKillBetweenTheMarkersFilesSparesTheRightDisk(t *testing.T) {
	m, right, wrong := newMachine(t), vfs.NewCrashableMem(), vfs.NewCrashableMem()
	m.start(right, "rrrr")
	m.start(wrong, "rwrw")
	m.killAtMarker(wrong)
	m.killAtMarker(wrong)
	if got := m.start(right, "wwww"); got != "nyny" {
		t.Errorf("the right disk counts for the shards %s", got)
	}
}
