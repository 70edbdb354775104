package backup

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A racer is a shard on which a backup begins just before the first read. It counts the requests to settle.
type racer struct {
	Shard
	state   *catalog.Catalog
	raced   bool
	settles int
}

func (r *racer) Inspect(_ context.Context, see func(*catalog.Reader)) error {
	see(r.state.Reader())
	return nil
}

func (r *racer) Read(ctx context.Context, see func(*catalog.Reader)) error {
	if !r.raced {
		r.raced = true
		r.state.Apply(&wire.Entry{Commands: []*wire.Command{commandOf(Begin(1, 3, time.Now()))}})
	}
	return r.Inspect(ctx, see)
}

func (r *racer) Log(_ context.Context, _ uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if commands[0].GetChain().GetWant() {
		r.settles++
	}
	return r.state.Apply(&wire.Entry{Commands: commands})[0], nil
}

func TestABackupThatBeginsWhileTheRegisterIsReadIsNotOverlooked(t *testing.T) {
	t.Parallel()
	shard := &racer{state: catalog.New(0, 1, &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid"}})}
	earlier := ID{1, 1}
	shard.state.Apply(&wire.Entry{Commands: []*wire.Command{commandOf(Begin(1, 1, earlier.Time())), commandOf(Delete(earlier, nil))}})
	k := &keeper{env: chores.Machine{}, genesis: &tampv1.Genesis{ClusterId: 1}, shard: shard, log: slog.New(slog.DiscardHandler)}
	chore := k.chore("", (&registrar{keeper: k, told: make([]told, 1)}).step)
	for range 2 {
		if _, err := chore.Step(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if shard.settles != 2 {
		t.Errorf("it asked for %d links, not one for the register and one for the backup's part", shard.settles)
	}
}
