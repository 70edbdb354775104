package collector

import (
	"context"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/checks"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A backup's copies are shared: when a table of a million files is dropped, each removal's rows may be in any of them.
// So this file reads them a page at a time, once for many rounds, and keeps only the outcome.

const (
	// A reading of a backup's file counts for this long.
	keptReadingsLast = 10 * time.Minute
	keptPageFiles    = 4096
	// Beyond so many files, a reading counts only for the removals of the view that made it.
	maxKeptReadings = 1 << 18
)

// keptReadings remembers which of the backups' files were found sound, by a hash of each path.
type keptReadings struct {
	since time.Time
	seed  maphash.Seed
	sound map[uint64]reading
}

// asOf returns the readings that still count.
func (k *keptReadings) asOf(now time.Time) *keptReadings {
	if k == nil || now.Sub(k.since).Abs() > keptReadingsLast {
		return &keptReadings{since: now, seed: maphash.MakeSeed(), sound: map[uint64]reading{}}
	}
	return k
}

func (k *keptReadings) key(f *tampv1.File) uint64 { return maphash.String(k.seed, f.Path) }

// A copyReading is what has been found of one view's copy of a backup. It counts for all the view's removals.
type copyReading struct {
	table *collect.Garbage
	// Every file from this token on has been read. The first such reading ended at endedAt, which is zero until then.
	from    uint64
	endedAt time.Time
	// unsound is the latest token that has a file which is not known to be sound, and cause says why, or is nil.
	unsound uint64
	cause   error
}

func (c *copyReading) isOld(now time.Time) bool {
	return !c.endedAt.IsZero() && now.Sub(c.endedAt).Abs() > keptReadingsLast
}

// copyReadings outlast a round only in a dueCursor.
type copyReadings map[*collect.BackupCopy]*copyReading

// checkKept keeps the removals whose rows a backup may have in a file that is not known to be sound.
func (r *replaced) checkKept(ctx context.Context, o *openRound) error {
	type need struct {
		kept *collect.BackupCopy
		from uint64
		// last is the latest removal that rests on the copy.
		last *removal
	}
	var needs []*need
	byCopy := map[*collect.BackupCopy]*need{}
	for i := range o.removals {
		kept, from := o.removals[i].KeptCopy()
		if kept == nil {
			continue
		}
		if byCopy[kept] == nil {
			byCopy[kept] = &need{kept: kept, from: from}
			needs = append(needs, byCopy[kept])
		}
		n := byCopy[kept]
		n.from, n.last = min(n.from, from), &o.removals[i]
	}
	if o.copies == nil {
		o.copies = copyReadings{}
	}
	pages := &keptPages{replaced: r, round: o}
	for _, n := range needs {
		found := o.copies[n.kept]
		if found == nil || found.isOld(r.env.Now()) {
			found = &copyReading{table: n.last.table, from: math.MaxUint64}
			o.copies[n.kept] = found
		} else if n.from < found.from {
			n.from = min(n.from, n.last.table.EarliestDueToken()) // Otherwise each round might pass over all the files.
		}
		if n.from >= found.from {
			continue
		}
		for token, f := range n.kept.Files(n.from, found.from) {
			if err := pages.add(ctx, keptFile{f, token, n.last, found}); err != nil {
				return err
			}
		}
	}
	if err := pages.read(ctx); err != nil {
		return err
	}
	for _, n := range needs {
		found := o.copies[n.kept]
		if found.from = min(found.from, n.from); found.endedAt.IsZero() {
			found.endedAt = r.env.Now()
		}
	}
	for i := range o.removals {
		if kept, from := o.removals[i].KeptCopy(); kept != nil && o.copies[kept].cause != nil && o.copies[kept].unsound >= from {
			o.removals[i].kept = o.copies[kept].cause
		}
	}
	return nil
}

type keptFile struct {
	*tampv1.File
	token uint64
	// last is the latest of the round's removals that may rest on the file.
	last  *removal
	found *copyReading
}

// keptPages reads backups' files, a page at a time.
type keptPages struct {
	*replaced
	round *openRound
	page  []keptFile
}

// add leaves out a file that was found sound while the removals were already waiting, those of the view's later rounds included.
func (p *keptPages) add(ctx context.Context, f keptFile) error {
	known := p.round.soundKept
	if read := known.sound[known.key(f.File)]; read.counts(f.last) && (p.round.retry || read.removals >= f.last.table.Deletable) {
		return nil
	}
	if p.page = append(p.page, f); len(p.page) < keptPageFiles {
		return nil
	}
	if !p.shard.Leads() {
		return errNewTerms
	}
	return p.read(ctx)
}

func (p *keptPages) read(ctx context.Context) error {
	if len(p.page) == 0 {
		return nil
	}
	o := &openRound{store: p.round.store, read: map[string]bool{}, unsound: map[string]error{}}
	defer o.abandon()
	var (
		files  []*tampv1.File
		posted []checks.Output
	)
	for _, f := range p.page {
		if files = append(files, f.File); f.last.offered && p.desk.Takes(f.File) {
			posted = append(posted, checks.Output{Table: f.last.table.Name(), File: f.File})
		}
	}
	if len(posted) > 0 {
		o.batch = p.desk.Post(o.store.location, posted)
	}
	for o.batch != nil {
		if err := p.hearFleet(ctx, o); err != nil {
			return err
		}
	}
	unread := slices.DeleteFunc(files, func(f *tampv1.File) bool { return o.read[f.Path] })
	faults, err := p.checkFiles(ctx, o.store, unread, func(ctx context.Context, f *tampv1.File) error { return compareHeir(ctx, o.store, f) })
	if err != nil {
		return err
	}
	maps.Copy(o.unsound, faults)
	known := p.round.soundKept
	for _, f := range p.page {
		if cause := o.unsound[f.Path]; cause != nil {
			if delete(known.sound, known.key(f.File)); f.token >= f.found.unsound {
				f.found.unsound, f.found.cause = f.token, cause
			}
		} else if len(known.sound) < maxKeptReadings {
			known.sound[known.key(f.File)] = readingNow(f.last)
		}
	}
	p.page = p.page[:0]
	return nil
}
