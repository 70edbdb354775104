package outbox

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// A snapshot takes the place of the log before it. So it starts with the entries since the last link, without which the chain
// could not make its state again. If they are many, they are left out. A node keeps all of them beside the file, in its annex.
const (
	prefaceMagic    = "\x7fOUT1"
	maxPrefaceBytes = 256 << 10
)

// Preface returns what a snapshot of the present state starts with. It may be empty.
func (o *Outbox) Preface() []byte {
	if saved := o.unshipped(maxPrefaceBytes); saved != nil {
		if oldest := o.oldestChanged(); oldest != nil && !o.IsUndated() {
			saved.OldestAgeMs = new(oldest.changedAgeMs)
		}
		return PrefaceOf(saved)
	}
	return nil
}

// unshipped returns the entries since some link, or nil if any is missing or they are too many.
func (o *Outbox) unshipped(maxBytes uint64) *wire.Unshipped {
	// The earliest link is the surest to be in the store.
	for _, link := range slices.Concat(o.cut[:min(1, len(o.cut))], o.cut[max(0, len(o.cut)-1):]) {
		stretches, whole := o.after(link.name)
		stretches = append(slices.Clip(stretches), o.open)
		bytes, changed := uint64(0), false
		for _, s := range stretches {
			bytes, changed = bytes+s.bytes+entryOverhead*uint64(len(s.entries)), changed || s.changed
		}
		if whole && o.open.whole && bytes <= maxBytes {
			return &wire.Unshipped{Link: link.name, Count: link.count, Entries: entriesOf(stretches), Changed: changed}
		}
	}
	return nil
}

// PrefaceOf encodes one, unless it is too large.
func PrefaceOf(saved *wire.Unshipped) []byte {
	if saved.SizeVT() > 2*maxPrefaceBytes {
		return nil
	}
	data, _ := saved.MarshalVT() // It never fails.
	return append(binary.AppendUvarint([]byte(prefaceMagic), uint64(len(data))), data...)
}

// ReadPreface consumes a snapshot's preface, or returns nil if it has none.
func ReadPreface(from *bufio.Reader) (*wire.Unshipped, error) {
	if start, err := from.Peek(len(prefaceMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(start) != prefaceMagic {
		return nil, nil
	}
	_, _ = from.Discard(len(prefaceMagic)) // They are buffered.
	length, err := binary.ReadUvarint(from)
	if err != nil {
		return nil, fmt.Errorf("read the snapshot's preface: %w", err)
	}
	if length > 2*maxPrefaceBytes {
		return nil, fmt.Errorf("the snapshot's preface claims %d bytes", length)
	}
	data, saved := make([]byte, length), &wire.Unshipped{}
	if _, err := io.ReadFull(from, data); err != nil {
		return nil, fmt.Errorf("read the snapshot's preface: %w", err)
	}
	return saved, saved.UnmarshalVT(data)
}

// Resume may follow Reset, with the preface of the snapshot that the catalog came from, or nil, and the catalog's age.
func (o *Outbox) Resume(now time.Duration, ageMs int64, saved *wire.Unshipped) {
	if saved == nil {
		return
	}
	o.cut, o.open = []stretch{{name: saved.GetLink(), count: saved.GetCount()}}, stretch{whole: true, changed: saved.GetChanged(), changedAt: now, changedAgeMs: ageMs}
	if saved.OldestAgeMs != nil && saved.GetChanged() {
		o.undatedIn, o.open.changedAgeMs = 0, saved.GetOldestAgeMs()
	}
	for _, data := range saved.GetEntries() {
		o.keep(data)
	}
}
