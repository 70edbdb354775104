package backup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// vaultWith returns a vault that holds these backups, complete, and the means to open it again.
func vaultWith(t *testing.T, ids ...ID) (*Vault, func(*tampv1.Settings) (*Vault, error)) {
	settings := &tampv1.Settings{Store: storetest.Start(t).Store}
	open := func(*tampv1.Settings) (*Vault, error) {
		return Open(settings, s3store.WithKeys(storetest.AccessKey, storetest.SecretKey))
	}
	v, err := open(nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(v.Close)
	for _, id := range ids {
		for _, name := range []string{partName(0, 1), completeName} {
			if err := v.store.Put(t.Context(), v.path(id, name), strings.NewReader("x"), 1); err != nil {
				t.Fatal(err)
			}
		}
	}
	return v, open
}

func TestAClaimThatComesAfterAnExpirysListingKeepsTheBackup(t *testing.T) {
	id := ID{Cluster: 7, Number: 1}
	v, _ := vaultWith(t, id)
	listed, err := v.Find(t.Context(), id)
	if err != nil {
		t.Fatal(err)
	}
	if err := v.ClaimForExport(t.Context(), id); err != nil {
		t.Fatal(err)
	}
	if gone, err := v.expire(t.Context(), listed, OwnStore{}.Check); gone || err != nil {
		t.Errorf("the expiry gave %t, %v", gone, err)
	}
	if in, err := v.Find(t.Context(), id); err != nil || !in.hasParts() || !in.Exported {
		t.Errorf("the store has %+v, %v", in, err)
	}
}

func TestAStoreThatIsRolledBackDuringAnExpiryLosesNoPart(t *testing.T) {
	id := ID{Cluster: 7, Number: 1}
	v, _ := vaultWith(t, id)
	rolledBack := errors.New("the last stamp is missing")
	if gone, err := v.expire(t.Context(), Info{ID: id}, func(context.Context) error { return rolledBack }); gone || !errors.Is(err, rolledBack) {
		t.Errorf("the expiry gave %t, %v", gone, err)
	}
	if in, err := v.Find(t.Context(), id); err != nil || !in.hasParts() {
		t.Errorf("the store has %+v, %v", in, err)
	}
}

// OwnStore is a Stamper that never finds fault.
type OwnStore struct{}

func (OwnStore) Check(context.Context) error { return nil }
func (OwnStore) Hurry()                      {}

// A laggard is a deposed leader, which sees an old catalog unless it asks a quorum. It notes the steps that it logs.
type laggard struct {
	Shard
	old, current *catalog.Catalog
	logged       []wire.BackupStep_Kind
}

func (*laggard) Leads() bool { return true }

func (l *laggard) Inspect(_ context.Context, see func(*catalog.Catalog)) error {
	see(l.old)
	return nil
}

func (l *laggard) Read(_ context.Context, see func(*catalog.Catalog)) error {
	see(l.current)
	return nil
}

func (l *laggard) Step(_ context.Context, _ uint32, step *wire.BackupStep) (*wire.BackupHold, error) {
	l.logged = append(l.logged, step.GetKind())
	return &wire.BackupHold{}, nil
}

func TestADeposedLeaderExpiresNoBackupByAnOldSetting(t *testing.T) {
	_, open := vaultWith(t, ID{Cluster: 7, Number: 1}, ID{Cluster: 7, Number: 2})
	store := &tampv1.Store{Endpoint: "http://store.invalid"}
	keeping := func(kept uint32) *catalog.Catalog {
		c := catalog.New(0, 1, &tampv1.Settings{Store: store, BackupsKept: kept})
		for number := uint64(1); number <= 2; number++ {
			for _, kind := range []wire.BackupStep_Kind{wire.BackupStep_KIND_BEGIN, wire.BackupStep_KIND_COMPLETE} {
				step := &wire.BackupStep{Kind: kind, Cluster: 7, Number: number, Request: number, WallMs: 1}
				c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Backup{Backup: step}}}})
			}
		}
		step := &wire.BackupStep{Kind: wire.BackupStep_KIND_START_SCHEDULE, WallMs: 1}
		c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Backup{Backup: step}}}})
		for _, kind := range []wire.StampStep_Kind{wire.StampStep_KIND_START, wire.StampStep_KIND_WRITTEN} {
			stamp := &wire.StampStep{Kind: kind, Stamp: &wire.Stamp{Counter: 1}, Incarnation: 1}
			c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Stamp{Stamp: stamp}}}})
		}
		return c
	}
	genesis := &tampv1.Genesis{ClusterId: 7, Shards: 1, Settings: &tampv1.Settings{Store: store}}
	for _, keptNow := range []uint32{1, 2} {
		shard := &laggard{old: keeping(1), current: keeping(keptNow)}
		for _, chore := range Chores(chores.Machine{}, genesis, 0, shard, OwnStore{}, open, slog.New(slog.DiscardHandler)) {
			if _, err := chore.Step(t.Context()); err != nil {
				t.Fatalf("%s: %v", chore.Name, err)
			}
		}
		if expired := slices.Contains(shard.logged, wire.BackupStep_KIND_EXPIRE); expired != (keptNow == 1) {
			t.Errorf("with two backups and %d to keep, it logged %v", keptNow, shard.logged)
		}
	}
}
