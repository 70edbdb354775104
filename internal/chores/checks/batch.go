package checks

import (
	"slices"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Output is a file that a desk [Desk.Takes], and the name of its table.
type Output struct {
	Table string
	File  *tampv1.File
}

type state uint8

const (
	// A check is in the desk's queue exactly while it is waiting.
	waiting state = iota
	leased
	sound
	// No worker will be asked again.
	refused
	// The collector has been told the outcome, or wants none.
	closed
)

type check struct {
	Output
	store  *tampv1.Store
	state  state
	leases int
}

// A Batch is the checks of one round.
type Batch struct {
	desk *Desk
	open []*check
}

// Post asks for outputs to be read from a store. Only readings that begin after this call count.
func (d *Desk) Post(store *tampv1.Store, outputs []Output) *Batch {
	b := &Batch{desk: d}
	for _, output := range outputs {
		b.open = append(b.open, &check{Output: output, store: store})
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = append(d.waiting, b.open...)
	d.dispatch(d.now())
	return b
}

// Poll returns each of the batch's files once: among those that a worker has vouched for, or among at most limit that the
// caller must read itself. Those are few at a time, since the workers may soon be back for the rest.
func (b *Batch) Poll(limit int) (vouched, returned []*tampv1.File, done bool) {
	d := b.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	d.review(now)
	var offered []string
	for _, c := range d.checkers {
		if !slices.Contains(offered, c.tables) && c.willing(now) {
			offered = append(offered, c.tables)
		}
	}
	for _, k := range b.open {
		unwanted := k.state == waiting && !slices.ContainsFunc(offered, func(prefix string) bool { return strings.HasPrefix(k.Table, prefix) })
		switch {
		case k.state == sound:
			k.state, vouched = closed, append(vouched, k.File)
		case (k.state == refused || unwanted) && len(returned) < limit:
			k.state, returned = closed, append(returned, k.File)
		}
	}
	b.dropClosed()
	return vouched, returned, len(b.open) == 0
}

// Queues reports whether any of the batch's checks has yet to get a worker.
func (b *Batch) Queues() bool {
	b.desk.mu.Lock()
	defer b.desk.mu.Unlock()
	return slices.ContainsFunc(b.open, func(k *check) bool { return k.state == waiting })
}

// Withdraw gives up the checks that are left.
func (b *Batch) Withdraw() {
	b.desk.mu.Lock()
	defer b.desk.mu.Unlock()
	for _, k := range b.open {
		k.state = closed
	}
	b.dropClosed()
}

func (b *Batch) dropClosed() {
	isClosed := func(k *check) bool { return k.state == closed }
	b.open, b.desk.waiting = slices.DeleteFunc(b.open, isClosed), slices.DeleteFunc(b.desk.waiting, isClosed)
}
