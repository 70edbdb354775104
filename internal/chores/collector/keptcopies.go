package collector

import (
	"hash/maphash"
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A backup's copies are shared: when a table of 100,000 files is dropped, each removal's rows may be in any of them.
// So this file handles them once for each round, and not once for each removal, and reads each once for many rounds.

// A reading of a backup's file counts for this long.
const keptReadingsLast = 10 * time.Minute

// keptReadings remembers which of the backups' files were found sound. There may be millions, so it keeps a hash of each path.
type keptReadings struct {
	since time.Time
	seed  maphash.Seed
	sound map[uint64]reading
	// passed spares a round the pass over the files that the round before it found in sound. Its key is that of keptCopies.
	passed map[*tampv1.File]soundStart
}

// A soundStart says that so many of a copy's first files were found sound, at this reading or later.
type soundStart struct {
	files int
	reading
}

// asOf returns the readings that still count.
func (k *keptReadings) asOf(now time.Time) *keptReadings {
	if k == nil || now.Sub(k.since).Abs() > keptReadingsLast {
		return &keptReadings{since: now, seed: maphash.MakeSeed(), sound: map[uint64]reading{}, passed: map[*tampv1.File]soundStart{}}
	}
	return k
}

func (k *keptReadings) key(f *tampv1.File) uint64 { return maphash.String(k.seed, f.Path) }

// A keptCopy is files of one backup that some of a round's removals rest on.
type keptCopy struct {
	files []*tampv1.File
	// last is the latest of those removals.
	last *removal
}

// keptCopies returns one for each table and backup.
func (r *Round) keptCopies() (all []*keptCopy) {
	byFirst := map[*tampv1.File]*keptCopy{}
	for i := range r.removals {
		rm := &r.removals[i]
		files := rm.KeptCopies()
		if len(files) == 0 {
			continue
		}
		shared := byFirst[files[0]]
		if shared == nil {
			shared = &keptCopy{}
			byFirst[files[0]], all = shared, append(all, shared)
		}
		if shared.last = rm; len(files) > len(shared.files) {
			shared.files = files
		}
	}
	return all
}

// unreadKept leaves out the files that were found sound while the removals were already waiting.
func (r *Round) unreadKept(known *keptReadings) []*keptCopy {
	all := r.keptCopies()
	for _, shared := range all {
		start := known.passed[shared.files[0]]
		if !start.counts(shared.last) {
			start = soundStart{reading: readingNow(shared.last)}
		}
		var unread []*tampv1.File
		for _, f := range shared.files[min(start.files, len(shared.files)):] {
			if read := known.sound[known.key(f)]; !read.counts(shared.last) {
				unread = append(unread, f)
			} else if len(unread) == 0 {
				start.files, start.removals = start.files+1, min(start.removals, read.removals)
			}
		}
		known.passed[shared.files[0]], shared.files = start, unread
	}
	return all
}

// note takes a round's readings. The first count from their end, or a backup that takes over ten minutes to read would be read for each round.
func (k *keptReadings) note(read []*keptCopy, unsound map[string]error, now time.Time) {
	if len(read) > 0 && len(k.sound) == 0 {
		k.since = now
	}
	for _, shared := range read {
		for _, f := range shared.files {
			if k.sound[k.key(f)] = readingNow(shared.last); unsound[f.Path] != nil {
				delete(k.sound, k.key(f))
				clear(k.passed)
			}
		}
	}
}

// readsKept reports whether the round has yet to read many of a backup's files. A round that began now would read them too.
func (o *openRound) readsKept() bool {
	return !o.checked && slices.ContainsFunc(o.keptToRead, func(shared *keptCopy) bool { return len(shared.files) > len(o.removals) })
}

// keepForBackups keeps the removals whose rows a backup may have in a file that is not known to be sound.
func (r *Round) keepForBackups(unsound map[string]error) {
	firstUnsound := map[*tampv1.File]int{}
	for _, shared := range r.keptCopies() {
		n := 0
		for n < len(shared.files) && unsound[shared.files[n].Path] == nil {
			n++
		}
		firstUnsound[shared.files[0]] = n
	}
	for i := range r.removals {
		if files := r.removals[i].KeptCopies(); len(files) > 0 && firstUnsound[files[0]] < len(files) {
			r.removals[i].kept = unsound[files[firstUnsound[files[0]]].Path]
		}
	}
}
