package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/table"
)

// A part is a piece of the replicated state that looks after itself, so that a new one needs only a file of its own.
// Most are one message: see registerRecord.
type part interface {
	// save returns the part as it is now, or nil while it is empty. The message is written later, and must never change.
	save() savedMessage
	// load fills an empty part from the bytes of such a message. The tables, jobs and leases are loaded by then.
	load(ss *shardState, saved []byte) error
	// digest is asked for whenever replicas are compared. It covers all that save does, and is 0 while the part is empty.
	digest(d *digests) uint64
	// check verifies the part's invariants from scratch.
	check(ss *shardState) error
}

// The parts are registered while the program starts. A snapshot knows each by its name.
var (
	partMakers []func() part
	partByName = map[string]int{}
)

// A partKey finds its part in any catalog.
type partKey[P part] struct{ index int }

// registerPart gives every catalog a part. Keep the key in a variable of the package.
func registerPart[P part](name string, empty func() P) partKey[P] {
	if _, taken := partByName[name]; taken {
		panic("two parts of the catalog are named " + name)
	}
	partByName[name] = len(partMakers)
	partMakers = append(partMakers, func() part { return empty() })
	return partKey[P]{partByName[name]}
}

func (k partKey[P]) of(parts partSet) P { return parts[k.index].(P) }

// A partSet is one catalog's parts, in the order in which they were registered.
type partSet []part

func newParts() partSet {
	parts := make(partSet, len(partMakers))
	for i, empty := range partMakers {
		parts[i] = empty()
	}
	return parts
}

type savedPart struct {
	name  string
	saved savedMessage
}

func (st *Storage) saveParts() (parts []savedPart) {
	for _, name := range slices.Sorted(maps.Keys(partByName)) {
		if saved := st.parts[partByName[name]].save(); saved != nil {
			parts = append(parts, savedPart{name, saved})
		}
	}
	return parts
}

func (w *snapshotWriter) parts(parts []savedPart) {
	for _, p := range parts {
		w.string(p.name)
		if ingests, large := p.saved.(savedIngests); large {
			ingests.write(w)
		} else {
			w.message(p.saved)
		}
	}
	w.string("")
}

func (ld *loader) loadParts(r *snapshotReader) error {
	for previous, name := "", string(r.item()); name != ""; previous, name = name, string(r.item()) {
		index, known := partByName[name]
		if !known || name <= previous {
			return fmt.Errorf("the part %.40q is unknown or out of order", name)
		}
		if err := ld.parts[index].load(ld.shardState, r.item()); err != nil {
			return fmt.Errorf("the part %q: %w", name, err)
		}
	}
	return nil
}

// digestOfParts leaves out the empty ones, so that a later release's new part changes nothing until it is used.
func (st *Storage) digestOfParts() (sum uint64) {
	for name, index := range partByName {
		if digest := st.parts[index].digest(&st.digests); digest != 0 {
			sum += table.Mix(xxhash.Sum64String(name), digest)
		}
	}
	return sum
}

func (rd *Reader) checkParts() error {
	for _, name := range slices.Sorted(maps.Keys(partByName)) {
		if err := rd.parts[partByName[name]].check(rd.shardState); err != nil {
			return fmt.Errorf("the part %q: %w", name, err)
		}
	}
	return nil
}

// A storedMessage is a pointer to a generated message.
type storedMessage[M any] interface {
	*M
	savedMessage
	UnmarshalVT([]byte) error
}

// A record is a part that is one message, or nil. The message is replaced, never changed.
type record[M any, P storedMessage[M]] struct {
	message   P
	invariant func(*shardState, P) error
}

// A recordKey finds its record in any catalog.
type recordKey[M any, P storedMessage[M]] struct{ partKey[*record[M, P]] }

// registerRecord gives every catalog a record. The invariant, if there is one, is shown no nil message.
func registerRecord[M any, P storedMessage[M]](name string, invariant func(*shardState, P) error) recordKey[M, P] {
	return recordKey[M, P]{registerPart(name, func() *record[M, P] { return &record[M, P]{invariant: invariant} })}
}

// get returns the message, which may be nil. It must not be changed: snapshots and readers share it.
func (k recordKey[M, P]) get(parts partSet) P { return k.of(parts).message }

func (k recordKey[M, P]) set(parts partSet, message P) { k.of(parts).message = message }

func (r *record[M, P]) save() savedMessage {
	if r.message == nil {
		return nil
	}
	return r.message
}

func (r *record[M, P]) load(_ *shardState, saved []byte) error {
	r.message = new(M)
	return r.message.UnmarshalVT(saved)
}

func (r *record[M, P]) digest(d *digests) uint64 {
	if r.message == nil {
		return 0
	}
	return d.hash(r.message)
}

func (r *record[M, P]) check(ss *shardState) error {
	if r.message == nil || r.invariant == nil {
		return nil
	}
	return r.invariant(ss, r.message)
}
