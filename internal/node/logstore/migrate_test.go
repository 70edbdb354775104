package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/legacy/pebblelog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func identityOf(cluster, member uint64) *wire.Identity {
	return &wire.Identity{Id: member, Genesis: &tampv1.Genesis{ClusterId: cluster, Shards: testShards, Replicas: 1}}
}

func writeMember(t *testing.T, fs vfs.FS, identity *wire.Identity) {
	data, err := identity.MarshalVT()
	must(t, err)
	var framed bytes.Buffer
	must(t, errors.Join(makeDir(fs, "/data"), WriteFramed(&framed, memberMagic, bytes.NewReader(data))))
	writeFile(t, fs, "/data/member", framed.Bytes())
}

const oldEntryRecord, oldStateRecord = 0, 1

// writeOldFolder makes a folder of level 0. Package compat has one that the release itself wrote.
func writeOldFolder(t *testing.T, fs vfs.FS, identity *wire.Identity, boots []replica.Boot) {
	writeMember(t, fs, identity)
	for shard, boot := range boots {
		dir := folderOn(fs).oldLogDir(uint32(shard))
		must(t, makeDir(fs, dir))
		db, err := pebble.Open(dir, &pebble.Options{FS: fs, Logger: pebblelog.QuietLogger{}, FormatMajorVersion: pebble.FormatWALSyncChunks})
		must(t, err)
		last := boot.State.GetSnapshot().GetIndex()
		for _, e := range boot.Entries {
			last = e.Index
			key := append(binary.BigEndian.AppendUint64(nil, last), oldEntryRecord)
			must(t, db.Set(key, append(binary.BigEndian.AppendUint64(nil, e.Term), e.Data...), pebble.Sync))
		}
		state, err := boot.State.MarshalVT()
		must(t, err)
		key := append(binary.BigEndian.AppendUint64(nil, last), oldStateRecord)
		must(t, errors.Join(db.Set(key, append([]byte{0, 0, 0, 1}, state...), pebble.Sync), db.Close()))
	}
}

func oldFolder(t *testing.T, disk vfs.FS, seed uint64) []replica.Boot {
	m := newModel(seed)
	for range 300 {
		m.next()
	}
	writeOldFolder(t, disk, identityOf(7, 1), m.boots)
	return m.boots
}

func migrateAndRead(t *testing.T, f *Folder) []replica.Boot {
	t.Helper()
	identity, err := f.Identity()
	must(t, err)
	_, err = f.Migrate(identity, nil)
	must(t, err)
	boots, err := readLog(f)
	must(t, err)
	return boots
}

func TestAPowerCutAtAnyStepOfAMigrationLosesNothing(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	want := oldFolder(t, disk, 1)
	var cuts []*vfs.MemFS
	migrateAndRead(t, folderOn(beforeEachChange(disk, func() { cuts = append(cuts, powerCut(disk, random), powerCut(disk, random)) })))
	for i, cut := range append(cuts, disk) {
		f := folderOn(cut)
		identity, err := f.Identity()
		must(t, err)
		// Until the level rises the old release may run again, so it must find its logs, and no new one may be there to outlive them.
		if identity.Level == 0 {
			old := make([]replica.Boot, testShards)
			for shard := range old {
				old[shard], err = f.readOldLog(uint32(shard))
				must(t, err)
			}
			if hasNew, _ := f.exists("/data/log"); hasNew || !sameBoots(old, want) {
				t.Errorf("cut %d: the folder is of level 0, but has changed", i)
			}
		}
		if !sameBoots(migrateAndRead(t, f), want) {
			t.Errorf("cut %d: the new log holds something else", i)
		}
		if left, _ := f.exists(f.oldLogDir(testShards - 1)); left {
			t.Errorf("cut %d: an old log is left", i)
		}
	}
}

func TestAnOldFolderThatIsRestoredOverAMigratedOneIsMigratedAgain(t *testing.T) {
	disk := vfs.NewMem()
	oldFolder(t, disk, 1)
	migrateAndRead(t, folderOn(disk))
	if want := oldFolder(t, disk, 2); !sameBoots(migrateAndRead(t, folderOn(disk)), want) {
		t.Error("the earlier migration's log was used")
	}
}

func TestADamagedOldLogIsSetAsideOnlyIfItHasOtherReplicas(t *testing.T) {
	disk := vfs.NewMem()
	want, f, identity := oldFolder(t, disk, 1), folderOn(disk), identityOf(7, 1)
	writeFile(t, disk, "/data/shard-1/log/MANIFEST-000001", []byte("rubbish, rubbish"))
	_, err := f.Migrate(identity, nil)
	if stored, _ := f.Identity(); !errors.Is(err, ErrCorrupt) || stored.Level != 0 {
		t.Errorf("a lone replica is at level %d; error %v", stored.Level, err)
	}
	identity.Genesis.Replicas = 3
	damaged, err := f.Migrate(identity, nil)
	must(t, err)
	want[1] = replica.Boot{}
	if len(damaged) != 1 || !sameBoots(migrateAndRead(t, f), want) {
		t.Errorf("damaged: %v", damaged)
	}
}
