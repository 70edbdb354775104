package erasure_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestKnownBugALateReplayOfErasedRowsStaysInAPack(t *testing.T) {
	inWorld(t, func(w *world) {
		commit := func(t onebox.Table, lease *wire.Outcome, name string) *tampv1.Verdict {
			run := fileWithSecret(prefixOf(lease) + name)
			if run.Files[0].Checksum = new(uint32); t.Name != "t" {
				run.Files[0].MinKey, run.Files[0].MaxKey = nil, nil
			}
			req := &tampv1.CommitRequest{Token: lease.Lease.Token, Runs: []*tampv1.Run{run}, Producer: "p", Sequence: 1}
			return t.Ask(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}).GetVerdict()
		}
		t, other := w.create(&tampv1.TableSpec{Name: "t", Packs: tampv1.Packs_PACKS_ON}), w.Table("other")
		for other.Shard != t.Shard {
			other = w.Table(other.Name + "x")
		}
		w.create(&tampv1.TableSpec{Name: other.Name, Packs: tampv1.Packs_PACKS_ON})
		first := t.Do(t.BeginIngest())
		w.put(prefixOf(first) + "f")
		commit(t, first, "f")
		w.deleteSecret()
		w.wantErased()

		// The writer starts again, and flushes its old batch together with a new one of another table.
		replay, fresh, size := t.Do(t.BeginIngest()), other.Do(other.BeginIngest()), uint32(len(secret))
		pack := packname.Pack{Incarnation: replay.Lease.Token.Incarnation, Shard: t.Shard, First: replay.Lease.Token.Counter, Last: fresh.Lease.Token.Counter, Files: 2, Bytes: 2 * size}
		w.put(pack.Path("tamp"))
		refused := commit(t, replay, packname.File{Pack: pack, Bytes: size, Plain: "f"}.Name())
		taken := commit(other, fresh, packname.File{Pack: pack, Number: 1, Offset: size, Bytes: size, Plain: "f"}.Name())
		if !refused.GetPacksRefused() || taken.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
			w.Fatalf("the replay gets %v, and the other file %v", refused, taken)
		}
		t.Do(release(replay))
		time.Sleep(2 * time.Minute)
		var wrong error
		if w.isErased() && len(w.Store.Paths(pack.Path("tamp"))) > 0 {
			wrong = errors.New("the deletion is called erased while a pack has its rows")
		}
		known.Bug(w.T, wrong)
	})
}
