package segment

import (
	"cmp"
	"io"
)

// A State is a frozen state that can be saved as its changes since a checkpoint.
type State interface {
	// Base returns that checkpoint's segments.
	Base() *Set
	// Save writes the changes and a root. It changes nothing, so it may be repeated with other Writers.
	// Calling adopt with the Writer's segments makes the result the base of the live state.
	Save(w *Writer) (adopt func(*Set), err error)
}

// Options are those of one Save.
type Options struct {
	// Seed gives the new segments their IDs. It must be fresh and random.
	Seed uint64
	// SegmentBytes bounds a segment that has more than one item. Zero means 8 MiB.
	SegmentBytes int
	// Clean moves live items out of the emptiest segments. That pays only if the checkpoint will be adopted.
	Clean bool
}

// A Checkpoint is a saved state. Its new segments are in the store, and its manifest and root are yet to be written.
type Checkpoint struct {
	// Set is nil for a whole snapshot.
	Set *Set

	root  []byte
	whole io.WriterTo
	adopt func(*Set)
}

// Save puts a frozen state's changes in a store. One that is not a State is left to be written whole.
func Save(frozen io.WriterTo, store Store, options Options) (*Checkpoint, error) {
	state, inPieces := frozen.(State)
	if !inPieces {
		return &Checkpoint{whole: frozen}, nil
	}
	w := newWriter(state.Base(), store, options)
	adopt, err := state.Save(w)
	if err := cmp.Or(w.err, err); err != nil {
		return nil, err
	}
	set, err := w.finish()
	if err != nil {
		return nil, err
	}
	return &Checkpoint{Set: set, root: w.root, adopt: adopt}, nil
}

// WriteTo writes what Open reads: the manifest, and then the root.
func (c *Checkpoint) WriteTo(to io.Writer) (int64, error) {
	if c.whole != nil {
		return c.whole.WriteTo(to)
	}
	first, err := to.Write(c.Set.appendManifest(nil))
	if err != nil {
		return int64(first), err
	}
	second, err := to.Write(c.root)
	return int64(first + second), err
}

// Adopt makes the checkpoint the base of the state that was frozen, which may then drop from memory what it holds.
// Only that state's goroutine calls it, and only if no other checkpoint has been adopted since the freeze.
func (c *Checkpoint) Adopt() {
	if c.adopt != nil {
		c.adopt(c.Set)
	}
}
