package erasure_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A producer writes to table "t", and shares its packs with another table of that shard.
type producer struct {
	*world
	other string
}

// afterErasure has a producer commit the secret as its first batch, and waits until that is deleted and erased.
func afterErasure(t *testing.T, test func(producer)) {
	inWorld(t, func(w *world) {
		p := producer{w, "other"}
		for w.create(&tampv1.TableSpec{Name: "t", Packs: tampv1.Packs_PACKS_ON}); w.Table(p.other).Shard != w.Table("t").Shard; {
			p.other += "x"
		}
		w.create(&tampv1.TableSpec{Name: p.other, Packs: tampv1.Packs_PACKS_ON})
		p.sendPlain(1)
		w.deleteSecret()
		w.wantErased()
		test(p)
	})
}

func (p producer) commit(table string, lease *wire.Outcome, name string, sequence uint64) *tampv1.Verdict {
	run := fileWithSecret(prefixOf(lease) + name)
	if run.Files[0].Checksum = new(uint32); table != "t" || sequence > 1 {
		run.Files[0].MinKey, run.Files[0].MaxKey = nil, nil
	}
	req := &tampv1.CommitRequest{Token: lease.Lease.Token, Runs: []*tampv1.Run{run}, Producer: "p", Sequence: sequence}
	return p.Table(table).Ask(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}).GetVerdict()
}

func (p producer) sendPlain(sequence uint64) {
	lease := p.Table("t").Do(p.Table("t").BeginIngest())
	p.put(prefixOf(lease) + "f")
	p.commit("t", lease, "f", sequence)
}

// sendPacked uploads a pack with an old batch, and a new one of the other table. It returns the pack's path.
func (p producer) sendPacked(sequence uint64, commitsReplay bool) string {
	t, other := p.Table("t"), p.Table(p.other)
	replay, fresh, size := t.Do(t.BeginIngest()), other.Do(other.BeginIngest()), uint32(len(secret))
	pack := packname.Pack{Incarnation: replay.Lease.Token.Incarnation, Shard: t.Shard, First: replay.Lease.Token.Counter, Last: fresh.Lease.Token.Counter, Files: 2, Bytes: 2 * size}
	p.put(pack.Path("tamp"))
	if commitsReplay && !p.commit("t", replay, packname.File{Pack: pack, Bytes: size, Plain: "f"}.Name(), sequence).GetPacksRefused() {
		p.Fatal("the replay is not refused")
	}
	if taken := p.commit(p.other, fresh, packname.File{Pack: pack, Number: 1, Offset: size, Bytes: size, Plain: "f"}.Name(), 1); taken.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		p.Fatalf("the other file gets %v", taken)
	}
	t.Do(release(replay))
	return pack.Path("tamp")
}

func TestALateReplayInAPackTakesErasedBackUntilThePackHasGone(t *testing.T) {
	afterErasure(t, func(p producer) {
		pack := p.sendPacked(1, true)
		for range 180 {
			if p.isErased() {
				p.Fatal("the deletion is called erased while a pack has its rows")
			}
			time.Sleep(time.Second)
		}
		if !strings.Contains(p.deletion().KeptBy, pack) {
			p.Errorf("the deletion is kept by %s", p.deletion().KeptBy)
		}
		p.Table(p.other).Drop()
		p.wantErased()
	})
}

func TestALatePlainReplayTakesErasedBackUntilItIsSwept(t *testing.T) {
	afterErasure(t, func(p producer) {
		p.sendPlain(1)
		p.wantErased()
	})
}

func TestASearchDoesNotClearAReplayThatCameAfterItBegan(t *testing.T) {
	afterErasure(t, func(p producer) {
		var once sync.Once
		sent := make(chan struct{})
		p.Store.Before(func(r onebox.Request) error {
			// The search lists this folder after the packs.
			if strings.HasPrefix(r.Path, rules.AllImportCopies("tamp")) {
				once.Do(func() { p.sendPacked(1, true); close(sent) })
			}
			return nil
		})
		// This replay has left no object, so the search that it starts finds nothing.
		p.commit("t", p.Table("t").Do(p.Table("t").BeginIngest()), "f", 1)
		select {
		case <-sent:
		case <-time.After(10 * time.Minute):
			p.Fatal("the replay has started no search")
		}
		if time.Sleep(3 * time.Minute); p.isErased() {
			p.Error("the deletion is called erased while a pack has its rows")
		}
	})
}

func TestAPurgeLeavesOutATableThatHasHadAReplaySinceItsLeaderLooked(t *testing.T) {
	afterErasure(t, func(p producer) {
		p.sendPlain(1)
		table, step := p.Table("t"), &wire.ErasureStep{}
		p.Look(table.Shard, func(c *catalog.Reader) { step.StoreMark = c.StoreMark() })
		step.Step = &wire.ErasureStep_Purge{Purge: &wire.Purge{Tables: []*wire.PurgedTable{{Table: table.Info().Id, Requests: []uint64{p.requests}}}}}
		table.Do(&wire.Command{Op: &wire.Command_Erasure{Erasure: step}})
		p.Look(table.Shard, func(c *catalog.Reader) {
			if c.Table("t").Image().Deletions().Ended[0].Erasure != nil {
				p.Error("a purge that was planned before the replay counts")
			}
		})
	})
}

func TestAReplayOfALaterCommitLeavesADeletionErased(t *testing.T) {
	afterErasure(t, func(p producer) {
		p.sendPlain(2)
		p.sendPacked(2, true)
		for range 60 {
			if !p.isErased() {
				p.Fatalf("the deletion is now %v", p.deletion())
			}
			time.Sleep(time.Second)
		}
	})
}

func TestKnownBugAReplayThatWasUploadedAndNeverCommittedStaysInAPack(t *testing.T) {
	afterErasure(t, func(p producer) {
		pack := p.sendPacked(1, false)
		time.Sleep(2 * time.Minute)
		var wrong error
		if p.isErased() && len(p.Store.Paths(pack)) > 0 {
			wrong = errors.New("the deletion is called erased while a pack has its rows")
		}
		known.Bug(p.T, wrong)
	})
}

func TestKnownBugAPausedTableKeepsAnothersDeletionFromBeingErased(t *testing.T) {
	afterErasure(t, func(p producer) {
		paused := p.Table("paused")
		for paused.Shard != p.Table("t").Shard {
			paused = p.Table(paused.Name + "x")
		}
		p.create(&tampv1.TableSpec{Name: paused.Name, Packs: tampv1.Packs_PACKS_ON})
		pause := &tampv1.AlterTableRequest{Table: paused.Name, Id: paused.Info().Id, Revision: paused.Info().Revision, DeletingPaused: new(true)}
		paused.Do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: pause}})
		p.sendPacked(1, true) // The paused table has no file in this pack.
		p.Table(p.other).Drop()
		var wrong error
		if time.Sleep(10 * time.Minute); !p.isErased() {
			if wrong = errors.New(p.deletion().KeptBy); !strings.Contains(wrong.Error(), "pack") {
				p.Fatal(wrong)
			}
		}
		known.Bug(p.T, wrong)
	})
}
