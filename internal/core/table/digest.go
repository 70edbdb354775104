package table

import (
	"fmt"
	"math/bits"
)

// Mix hashes a few numbers. It is far cheaper than hashing their bytes.
func Mix(words ...uint64) uint64 {
	hash := uint64(len(words))
	for _, word := range words {
		hash = MixWord(hash, word)
	}
	return hash
}

func MixWord(hash, word uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(hash^word^odd, odd)
	return high ^ low
}

func FlagBits(flags ...bool) (word uint64) {
	for i, set := range flags {
		if set {
			word |= 1 << i
		}
	}
	return word
}

func (t *State) flags() uint64 {
	return FlagBits(t.Dropped, t.MergingPaused, t.DeletingPaused, t.Exported, t.Importing)
}

func (t *State) Digest() uint64 {
	return Mix(uint64(t.TableID), uint64(t.Version), t.Revision, uint64(t.LastPosition), t.flags(),
		t.RunList.Digest(), t.Producers.sequenceSum, t.Garbage.Digest(), t.Garbage.Collected(), t.Garbage.Totals().Files, t.Garbage.Totals().HeldFiles, t.UnneededLog.Totals().Files,
		t.Kept.Files, uint64(len(t.RunList.Marks)), uint64(t.JobCount), uint64(t.Retention.GetCutoff()))
}

// Checksum covers the fields that decide how a listing is read. The catalog takes it after each entry that changes the table.
func (t *State) Checksum() uint64 {
	return Mix(uint64(t.TableID), uint64(t.Version), t.Revision, uint64(t.LastPosition), t.flags())
}

func (t *State) CheckOrder() error {
	previous := FirstPlace
	for run := range t.RunList.Stored(FirstPlace) {
		if !previous.Less(run.Place) || run.Position == 0 || run.Position > t.LastPosition {
			return fmt.Errorf("the run at %v follows that at %v, with last position %d", run.Place, previous, t.LastPosition)
		}
		previous = run.Place
	}
	return nil
}
