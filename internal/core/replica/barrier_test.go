package replica_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// part lets messages pass only within one side and within the rest.
func (w *world) part(side ...*node) {
	for _, a := range w.nodes {
		for _, b := range w.nodes {
			w.cut[a.id][b.id] = slices.Contains(side, a) != slices.Contains(side, b)
		}
	}
}

// replaceUnheard gives a running holder's seat to a spare, and tells all but that holder.
func (w *world) replaceUnheard(old, to *node) {
	w.isolate(old, true, true)
	w.assign(seatOf(w.seats(), old.id), to.id)
	for _, n := range w.nodes {
		if n != old {
			n.hear()
		}
	}
}

// The member that the new holder never reached must not lead with the old holder's vote and acknowledgements.
func TestAMemberThatMissedARecoveryDoesNotCountTheOldHolder(t *testing.T) {
	for seed := range uint64(16) {
		w := running(t, seed, 5)
		followers, to := w.followers(), w.addSpares(1)
		old, missed := followers[0], followers[1]
		w.cut[to.id][missed.id] = true
		w.replaceUnheard(old, to)
		w.require(t, w.runUntil(5*time.Second, func() bool { return to.replica.Status().Leader != 0 }), "the seat was not recovered")

		w.part(old, missed, followers[2])
		w.cut[followers[2].id][old.id] = true // Or it would tell the old holder to stop.
		w.run(5 * time.Second)
		w.require(t, missed.machine.term == 0, "two of five have elected a leader")
		w.heal()
		w.finishMoves()
		w.tellAll()
		w.require(t, w.progresses(5*time.Second), "the group is not whole again")
	}
}

// A copy is frozen after its offer, so it could bring a barrier whose generation the offer did not name.
func TestAnOfferEndsWhenItsDonorHearsOfARecovery(t *testing.T) {
	w := running(t, 1, 5)
	donor, rebooted := w.leader(), w.follower()
	donates := func(ticket uint64) (given bool) {
		donor.deliver(func() {
			donor.replica.Donate(w.now, ticket, func(s *wire.Snapshot, _ io.WriterTo) { given = s != nil })
		})
		w.run(time.Second)
		return given
	}
	ticket := donor.replica.Ticket()
	w.require(t, donates(ticket), "a good ticket was refused")
	rebooted.reboot()
	rebooted.start()
	w.require(t, w.progresses(time.Second), "the member did not recover")
	w.require(t, !donates(ticket) && donates(donor.replica.Ticket()), "the ticket from before the recovery is still the good one")
}

// newReplacementStorm aims at holders that run on while their seats are recovered without them, over some links and not others.
func newReplacementStorm(seed uint64) *storm {
	s := &storm{world: newWorld(seed, 5), calm: true}
	s.writing, s.reading, s.straggle = 0.2, 0.05, pick(s.world, 0, 0.01)
	s.floor = pick[uint64](s.world, 600, 1<<20)
	spare := s.addSpares(1)
	var step func(left int)
	disturb := func() {
		n := s.nodes[pick(s.world, s.seats()...).Holder-1]
		switch s.random.IntN(6) {
		case 0:
			n.reboot()
		case 1:
			if s.mayLoseSeats(n) {
				n.loseDisk(fakeDisk{version: n.disk.version})
			}
		case 2:
			n.crash()
		default:
			s.cut[pick(s.world, s.nodes...).id][pick(s.world, s.nodes...).id] = true
		}
		n.start()
	}
	step = func(left int) {
		switch {
		case left > 0:
			s.after(s.about(700*ms), func() {
				if left <= 4 {
					s.part(pick(s.world, s.nodes...), pick(s.world, s.nodes...), pick(s.world, s.nodes...), pick(s.world, s.nodes...))
				}
				disturb()
				step(left - 1)
			})
		case s.movesAreOver() && s.now < stormTime/2 && s.leader() != nil:
			old := s.nodes[pick(s.world, s.seats()...).Holder-1]
			s.replaceUnheard(old, spare)
			s.cut[spare.id][pick(s.world, s.nodes...).id] = true
			spare = old
			step(8)
		default:
			s.heal()
			s.finishMoves()
			s.tellAll()
			s.after(200*ms, func() { step(0) })
		}
	}
	s.after(time.Second, func() { step(0) })
	return s
}

func TestNothingAppliedIsLostWhileRunningHoldersAreReplaced(t *testing.T) {
	runStorms(t, newReplacementStorm)
}
