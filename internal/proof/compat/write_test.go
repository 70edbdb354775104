package compat

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var write = flag.String("write", "", "add a fixture of this name; then run the tests with -redescribe")

const (
	cluster = 0x0123456789abcdef
	shards  = uint32(2)
	owner   = 7
	leaseMs = 3_600_000
	wallMs  = 1_800_000_000_000
)

// The first byte of a log entry.
const (
	commandsEntry = 1
	overrideEntry = 2
)

// Without -write, this shows that a fixture can still be made.
func TestWriteAFixture(t *testing.T) {
	fixture := t.TempDir()
	if *write != "" {
		fixture = filepath.Join("testdata", *write)
		must(t, os.Mkdir(fixture, 0o700))
	}
	data := filepath.Join(fixture, "data")
	identity := writeSnapshots(t, data)
	folder, err := logstore.Open(vfs.Default, data)
	must(t, err)
	defer folder.Close()
	identity.Moves = []*wire.Move{{Member: 1, Address: "moved.invalid:7400", Number: 1}}
	must(t, folder.UpdateIdentity(identity))

	for shard := range shards {
		writeLog(t, folder, data, shard, wallMs+1000)
	}
	writeStore(t, fixture, map[string][]byte{})
	writeKeys(t, fixture)
}

// writeSnapshots has a node start from the script's first round.
func writeSnapshots(t *testing.T, data string) *wire.Identity {
	genesis := &tampv1.Genesis{
		ClusterId: cluster, Incarnation: 0xa1, Shards: shards, Replicas: 1,
		Members: []*tampv1.Member{{Id: 1, Name: "n1", Address: "n1.invalid:7400"}},
		Level:   wire.ReleaseLevel,
		Settings: &tampv1.Settings{
			LeaseMs: leaseMs, MaxPinMs: leaseMs, NoProgressMs: leaseMs, DeleteDelayMs: 1000,
			Store: &tampv1.Store{Endpoint: "https://s3.invalid", Region: "eu-west-1", Bucket: "tamp"},
		},
	}
	folder, err := logstore.Open(vfs.Default, data)
	must(t, err)
	must(t, folder.Adopt(&wire.Identity{Genesis: genesis, Id: 1}, func() error {
		log, _, err := folder.OpenLog(logstore.LogConfig{Shards: shards})
		must(t, err)
		for shard := range shards {
			s := &script{t: t, Catalog: catalog.New(shard, genesis.Incarnation, genesis.Settings)}
			s.run("a", 0xa2, wallMs)
			size, err := folder.Snapshots(shard).Save(1, s.Storage().Freeze())
			must(t, err)
			must(t, log.Write(logstore.Write{Shard: shard, Write: replica.BirthFrom(1, size)}))
		}
		return log.Close()
	}))
	must(t, folder.Close())
	n := openNode(t, data)
	must(t, n.LearnPlacement(movedAndBack()))
	must(t, n.Close())
	n = openNode(t, data) // The replicas store their seats' epochs as they boot.
	for shard := range shards {
		read(t, n, shard, func(*catalog.Reader) {})
	}
	must(t, n.Close())
	return &wire.Identity{Genesis: genesis, Id: 1, Placement: movedAndBack()}
}

// writeLog appends the script's second round. Shard 0 is left as a stop leaves it. Shard 1 is left as a
// crash does, and its snapshot is one that followed an override.
func writeLog(t *testing.T, folder *logstore.Folder, data string, shard uint32, backupNumber uint64) {
	log, boots := openLog(t, folder)
	boot := boots[shard]
	kept := boot
	if shard == 1 {
		kept.Entries = nil // The node's own entries are dropped below.
	}
	s := &script{t: t, Catalog: replay(t, folder, shard, kept)}
	s.run("b", 0xa3, backupNumber)
	w := &replica.Write{State: boot.State}
	state := w.State
	state.Term++
	state.Commit = state.Snapshot.Index + uint64(len(boot.Entries))
	if shard == 1 {
		state.Term, w.DropThrough = recovery.OverrideTerm(state.Term, 0), state.Commit
		state.Snapshot.Index, state.Snapshot.Term, state.Snapshot.Era = state.Commit, state.Term, recovery.Timeline(state.Term)
	}
	for _, entry := range s.entries {
		kind := byte(commandsEntry)
		if entry.Commands[0].GetReincarnate() != nil {
			kind, state.Term = overrideEntry, recovery.OverrideTerm(state.Term, 0)
		}
		state.Commit++
		w.Entries = append(w.Entries, &wire.LogEntry{Index: state.Commit, Term: state.Term, Data: append([]byte{kind}, wire.EncodeEntry(entry)...)})
	}
	must(t, log.Write(logstore.Write{Shard: shard, Write: w}))
	dir, unclosed := filepath.Join(data, "log"), t.TempDir()
	must(t, os.CopyFS(unclosed, os.DirFS(dir)))
	must(t, log.Close())
	if shard == 1 {
		must(t, os.RemoveAll(dir))
		must(t, os.CopyFS(dir, os.DirFS(unclosed)))
	}
}
