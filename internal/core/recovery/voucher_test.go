package recovery_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

var boots = flag.Uint("boots", 3, "how many boots the search of vouchers allows, at most 6")

// This is an exhaustive search of one seat and two peers. Any disk that the seat ever had may be booted on either of
// two machines, which may run at once. Any message that was ever sent may arrive, at any time and any number of times.
// The check is that a process promises something only from a disk that has every promise so far.

const (
	maxStops, maxPromises = 2, 2
	maxDisks, maxClaims   = 12, 8
)

type flaw string

const (
	sound           flaw = ""
	markerSuffices  flaw = "a boot with a marker claims nothing"
	twoKeepers      flaw = "either peer may vouch"
	leftEarly       flaw = "the voucher leaves before the marker has moved"
	repliesEarly    flaw = "the keeper replies before its sync"
	survivesReboot  flaw = "a keeper that lost its marker still vouches"
	sameClaim       flaw = "every boot makes the same claim"
	nameless        flaw = "a voucher has only its number"
	leftAgain       flaw = "a late message leaves a voucher again"
	grantsTheUnseen flaw = "any claim is granted for a voucher that never arrived"
	claimantMarks   flaw = "a write sets the marker of a boot that is still claiming"
)

// A note is a voucher's name and claim.
type note struct{ name, claim uint8 }

func (n note) bit() uint16 { return 1 << ((n.name-1)*maxClaims + n.claim) }

func (s model) voucher(f flaw, n note) *wire.Voucher {
	v := &wire.Voucher{Name: uint64(n.name), Number: uint64(s.numbers[n.name]), Claim: uint64(n.claim), Keeper: &wire.Generation{}}
	if f == nameless {
		v.Name = v.Number
	}
	return v
}

// A modelDisk is the result of one write, and is named by its place. Place 0 is none.
type modelDisk struct {
	promises, stops, previous uint8
	// owed is the name of the voucher that it must claim, or 0.
	owed     uint8
	unmarked bool
}

type machine struct {
	// disk is 0 while no process runs.
	disk, marker, claim uint8
	running             bool
}

type keeper struct {
	held, synced note
	generation   uint8
	replies      uint16
}

type model struct {
	disks                          [maxDisks]modelDisk
	machines                       [2]machine
	keepers                        [2]keeper
	numbers                        [1 + maxStops]uint8 // Of vouchers, by name.
	requests                       uint16
	writes, promises, stops, boots uint8
	broken, heardNews              bool
}

// write yields a crash between the sync and the marker, and returns the state after both.
func (s model) write(m int, d modelDisk, yield func(string, model)) model {
	s.writes++
	d.previous = s.machines[m].marker
	s.disks[s.writes] = d
	torn := s
	torn.machines[m] = machine{marker: d.previous}
	yield("crashes between a sync and its marker", torn)
	if s.machines[m].disk = s.writes; !d.unmarked {
		s.machines[m].marker = s.writes
	}
	return s
}

func (s model) bootSteps(f flaw, m int, yield func(string, model)) {
	marker := s.machines[m].marker
	rebooted := s
	rebooted.machines[m].marker = 0
	yield("loses its marker", rebooted)
	s.boots++
	for place := uint8(1); place <= s.writes && uint(s.boots) <= *boots; place++ {
		d, boot := s.disks[place], machine{disk: place, marker: marker, claim: recovery.MarkersClaim}
		switch intact := marker != 0 && (marker == place || marker == d.previous); {
		case intact && (d.owed == 0 || f == markerSuffices):
			boot.running, boot.claim = true, 0
		case !intact && (marker != 0 || d.owed == 0):
			continue // It needs a census.
		case !intact && f != sameClaim:
			boot.claim += s.boots
		}
		next := s
		if next.machines[m] = boot; !boot.running {
			next.requests |= note{d.owed, boot.claim}.bit()
		}
		yield("boots from disk "+string('0'+place), next)
	}
}

func (s model) machineSteps(f flaw, m int, yield func(string, model)) {
	self := s.machines[m]
	if self.disk == 0 {
		s.bootSteps(f, m, yield)
		return
	}
	next, d := s, s.disks[self.disk]
	next.machines[m] = machine{marker: self.marker}
	yield("crashes", next)
	if !self.running && (s.keepers[0].replies|s.keepers[1].replies)&(note{d.owed, self.claim}).bit() != 0 {
		next.machines[m] = machine{disk: self.disk, marker: self.marker, running: true}
		yield("hears a grant", next)
	}
	if next = s; !self.running && !s.heardNews {
		next.heardNews, d.unmarked = true, self.marker == 0 && f != claimantMarks
		yield("stores news of a peer", next.write(m, d, yield))
	}
	if next = s; self.running && s.promises < maxPromises && s.writes < maxDisks-1 {
		next = next.write(m, modelDisk{promises: d.promises + 1, stops: d.stops}, yield)
		next.broken, next.promises = d.promises < s.promises, d.promises+1
		yield("promises", next)
	}
	if next = s; self.running && s.stops < maxStops && s.writes < maxDisks-1 {
		next.stops++
		left := note{name: next.stops}.bit()
		if next.numbers[next.stops] = d.stops + 1; f == leftEarly {
			next.requests |= left
		}
		next = next.write(m, modelDisk{promises: d.promises, stops: d.stops + 1, owed: next.stops}, yield)
		next.requests |= left
		next.machines[m] = machine{marker: next.machines[m].marker}
		yield("stops cleanly", next)
	}
}

func (s model) keeperSteps(f flaw, k int, yield func(string, model)) {
	self := s.keepers[k]
	for i := range uint8(maxStops * maxClaims) {
		asked, next := note{i/maxClaims + 1, i % maxClaims}, s
		if s.requests&asked.bit() == 0 {
			continue
		}
		request := s.voucher(f, asked)
		held := recovery.Keep(s.voucher(f, self.held), request, &wire.Generation{Generation: uint64(self.generation)})
		if recovery.Granted(held, request) || f == leftAgain && asked.claim == 0 || f == grantsTheUnseen && asked.name > self.held.name {
			next.keepers[k].held, next.keepers[k].replies = asked, self.replies|asked.bit()
			if f != repliesEarly {
				next.keepers[k].synced = asked
			}
			yield("holds voucher "+string('0'+asked.name)+" with claim "+string('0'+asked.claim), next)
		}
	}
	s.keepers[k].held = self.synced
	yield("restarts", s)
	// The messages that made any earlier state can come again, so an empty disk stands for all.
	if s.keepers[k] = (keeper{replies: self.replies, generation: 1}); f == survivesReboot {
		s.keepers[k].generation = 0
	}
	yield("reboots on an old disk", s)
}

// search returns the number of states, and the shortest way to break the check, if there is one.
func search(f flaw) (states int, steps []string) {
	type arrival struct {
		from      int
		who, step string
	}
	start := model{writes: 1, machines: [2]machine{{disk: 1, marker: 1, running: true}}}
	queue, ways, seen := []model{start}, []arrival{{}}, map[model]bool{start: true}
	for at := 0; at < len(queue); at++ {
		s := queue[at]
		if s.broken {
			for ; at != 0; at = ways[at].from {
				steps = append(steps, fmt.Sprint(ways[at].who, " ", ways[at].step))
			}
			slices.Reverse(steps)
			return len(queue), steps
		}
		by := func(who string) func(string, model) {
			return func(step string, next model) {
				if !seen[next] {
					queue, ways, seen[next] = append(queue, next), append(ways, arrival{at, who, step}), true
				}
			}
		}
		s.machineSteps(f, 0, by("one machine"))
		s.machineSteps(f, 1, by("the other"))
		s.keeperSteps(f, 0, by("the keeper"))
		if f == twoKeepers {
			s.keeperSteps(f, 1, by("the second keeper"))
		}
	}
	return len(queue), nil
}

func TestNoOldDiskAndNoSecondCopyIsEverVouchedFor(t *testing.T) {
	t.Parallel()
	states, steps := search(sound)
	if t.Logf("%d states", states); steps != nil {
		t.Error(strings.Join(steps, "\n"))
	}
}

func TestTheSearchFindsEachFlawInVouchers(t *testing.T) {
	t.Parallel()
	for _, f := range []flaw{markerSuffices, twoKeepers, leftEarly, repliesEarly, survivesReboot, sameClaim, nameless, leftAgain, grantsTheUnseen, claimantMarks} {
		_, steps := search(f)
		if t.Logf("%s: %s", f, strings.Join(steps, "; ")); steps == nil {
			t.Errorf("nothing breaks if %s", f)
		}
	}
}
