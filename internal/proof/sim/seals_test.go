package sim

import (
	"io"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// once goes on as soon as a condition holds, unless the disasters end first.
func (s *story) once(holds func() bool, then func()) {
	switch {
	case s.over:
	case holds():
		then()
	default:
		s.after(200*us, func() { s.once(holds, then) })
	}
}

// beatASeal has an image read the head just before its original's seal lands. A restore follows that seal, and the image's link then beats it.
func beatASeal(s *story, w *world) bool {
	if !s.hasChain(w.store) {
		return false
	}
	s.plan.disasters = []disaster{{"nothing", func(*story, *world) bool { return false }}}
	old, other := w.store, s.otherStore(w.store)
	old.startMirror(&mirror{to: other, withChain: true})
	w.judge()
	w.move(other, &tampv1.ConfigureRequest{})
	im, head := w.takeImage(), old.heads[0]
	s.once(func() bool {
		if old.heads[0] != head {
			im, head = w.takeImage(), old.heads[0]
		}
		return w.inPhase(chainstate.Sealed)
	}, func() {
		seal := raise(&w.holdsLinks)
		s.once(func() bool { return w.heldLink != "" }, func() { s.raceASeal(w, im.start(), seal) })
	})
	return true
}

func (s *story) raceASeal(mover, rival *world, seal func()) {
	old, other, beat := s.stores[0], s.stores[1], raise(&rival.holdsLinks)
	s.join(rival)
	s.once(func() bool { return rival.heldLink != "" }, seal)
	s.once(func() bool { return old.heads[0].sealed }, func() {
		mover.end()
		old.mirror = nil
		s.restoring = mover.restore(old, &tampv1.CheckRestoreRequest{From: "latest"}, s.join)
	})
	s.once(func() bool { return old.heads[0].followed && other.settled[0] != nil }, func() {
		beat()
		s.once(func() bool { return old.heads[0].by == rival }, func() { s.reach("a followed seal is beaten") })
	})
}

func TestAShardGoesOnInOneStoreThoughItsSealIsBeaten(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-12", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		w.planDisasters()
		p := w.plan
		p.faults, p.faultsFor, p.archiving, p.mischief = nil, 8*time.Second, false, 1000
		p.disasters, p.genesis.Shards = []disaster{{"a seal that is beaten", beatASeal}}, 1
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"a followed seal is beaten"})
	}
}
