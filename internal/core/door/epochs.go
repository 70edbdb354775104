package door

import "slices"

// A writer that holds a block of tokens begins ingests without a call, from what it remembers of their tables. Each
// leader reports an epoch that changes when that may have become wrong, and the door passes the epochs on.

// Epochs returns each shard's epoch, or 0 for a shard that is out of reach. The slice is replaced, never changed.
func (d *Door) Epochs() []uint64 { return d.epochs }

// announceEpochs has every session told if an epoch has changed.
func (d *Door) announceEpochs() {
	epochOf := func(l *link) uint64 {
		if l.reachable(d.now) {
			return l.epoch
		}
		return 0
	}
	if slices.EqualFunc(d.links, d.epochs, func(l *link, epoch uint64) bool { return epochOf(l) == epoch }) {
		return
	}
	d.epochs = make([]uint64, len(d.links))
	for i, l := range d.links {
		d.epochs[i] = epochOf(l)
	}
	for e := d.sessions.Front(); e != nil; e = e.Next() {
		d.flag(e.Value.(*Session))
	}
}
