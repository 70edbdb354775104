package manifests

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A stand-in is a copy, in an edition's folder, of a file that some engine would misread. A load waits for its
// stand-ins, and they last no longer than manifests do, so their size has a limit. Unless a load is thorough, a table of many files gets none.
const (
	MaxCheckedFiles = 10_000
	MaxStandInBytes = 1 << 30

	maxStandIns    = 20_000
	parallelChecks = 128
	// A copy grows by about this much for each field that its file lacks.
	nullFieldBytes = 128
)

// A Fault says why a file needs a stand-in. A later one is rarer, and is mended even if the others are too many.
type Fault uint8

// The faults.
const (
	NoFault Fault = iota
	LacksField
	OddEncoding
)

// ErrUnread means that a file is missing, damaged or forbidden. That must fail only the queries that read it, and may pass.
var ErrUnread = errors.New("the file cannot be read")

// A Copier reads and writes a table's files. Any error but ErrUnread fails the load.
type Copier interface {
	Check(ctx context.Context, file *tampv1.File) (Fault, error)
	// Copy returns nil if the file can have no copy.
	Copy(ctx context.Context, file *tampv1.File, path string) (*tampv1.File, error)
}

// StandIns are those of one schema in one edition. They are for one goroutine.
type StandIns struct {
	edition *Edition
	shape   *metadata.Shape

	mu sync.Mutex
	// What was known in the edition before is forgotten unless this one uses it. The keys are hashes of paths.
	faults, earlier map[uint64]Fault
	copies          map[string]standIn
}

type standIn struct {
	*tampv1.File
	sharedUntil time.Time
}

// In returns the stand-ins of an edition, which may be s or share its copies. s may be nil.
func (s *StandIns) In(edition *Edition, shape *metadata.Shape) *StandIns {
	if s != nil && s.edition == edition && s.shape == shape {
		return s
	}
	next := &StandIns{edition: edition, shape: shape, faults: map[uint64]Fault{}, copies: map[string]standIn{}}
	if s != nil && slices.Equal(s.shape.SchemaJSON, shape.SchemaJSON) {
		next.earlier = s.faults
		for path, made := range s.copies {
			if edition.Asked.Before(made.sharedUntil) {
				next.copies[path] = made
			}
		}
	}
	return next
}

// A showing is what Show last made of a snapshot.
type showing struct {
	by    *StandIns
	shown *Snapshot
}

// barredName ends the name of a barred file.
const barredName = "engines-would-misread-this-file--run--tamp-table-alter-TABLE--iceberg--iceberg-rewrite.parquet"

// A suspect is a file of a manifest that is not known to be free of faults.
type suspect struct {
	*entry
	in     *manifest
	file   *tampv1.File
	fault  Fault
	copy   standIn
	unread bool
}

func (f *suspect) note(err error) error {
	if f.unread = errors.Is(err, ErrUnread); f.unread {
		return nil
	}
	return err
}

// Show returns the snapshot to give engines for a request of some time. It has the rows of own, and is own unless that needs stand-ins.
//
// If thorough is set, no file is shown that an engine would misread. One that gets no stand-in is barred: its entry names an object
// that does not exist. So a query that needs the file fails, and its message has the object's name, which says what to do.
func (s *StandIns) Show(ctx context.Context, bucket Bucket, copier Copier, own *Snapshot, asked time.Time, thorough bool) (*Snapshot, error) {
	last := own.showings[thorough]
	if own.Files > MaxCheckedFiles && !thorough {
		return own, nil
	} else if last.by == s && asked.Before(last.shown.SharedUntil) {
		return last.shown, nil
	}
	entries, suspects, err := s.check(ctx, bucket, copier, own)
	if err != nil {
		return nil, err
	}
	isUnread := func(f *suspect) bool { return f.unread }
	allRead := !slices.ContainsFunc(suspects, isUnread)
	suspects = slices.DeleteFunc(suspects, isUnread)
	copied := s.affordable(slices.Clone(suspects))
	if thorough {
		copied = s.newestAffordable(suspects)
	}
	if err := each(ctx, copied, func(ctx context.Context, f *suspect) error { return s.findCopy(ctx, copier, f, asked) }); err != nil {
		return nil, err
	}
	shown := own
	allRead = allRead && !slices.ContainsFunc(suspects, isUnread)
	if suspects = slices.DeleteFunc(suspects, func(f *suspect) bool { return f.unread || f.copy.File == nil && !thorough }); len(suspects) > 0 {
		if shown, err = s.substitute(ctx, bucket, own, entries, suspects, asked); err != nil {
			return nil, err
		}
	}
	if allRead {
		if own.showings == nil {
			own.showings = map[bool]showing{}
		}
		own.showings[thorough] = showing{s, shown}
	}
	return shown, nil
}

func (s *StandIns) check(ctx context.Context, bucket Bucket, copier Copier, own *Snapshot) (entries map[*manifest][]entry, suspects []*suspect, _ error) {
	entries = map[*manifest][]entry{}
	unknown := slices.DeleteFunc(slices.Clone(own.manifests), func(m *manifest) bool { return m.passedBy == s })
	err := each(ctx, unknown, func(ctx context.Context, m *manifest) error {
		found, err := bucket.entriesOf(ctx, m.path, m.size)
		s.mu.Lock()
		defer s.mu.Unlock()
		entries[m] = found
		for i := range found {
			file := &tampv1.File{Path: strings.TrimPrefix(found[i].address(), bucket.Address("")), Bytes: uint64(found[i].bytes)}
			suspects = append(suspects, &suspect{entry: &found[i], in: m, file: file})
		}
		return noteLoss(err)
	})
	if err == nil {
		err = each(ctx, suspects, func(ctx context.Context, f *suspect) error { return s.findFault(ctx, copier, f) })
	}
	if err != nil {
		return nil, nil, err
	}
	for _, m := range unknown {
		m.passedBy = s
	}
	suspects = slices.DeleteFunc(suspects, func(f *suspect) bool { return f.fault == NoFault && !f.unread })
	for _, f := range suspects {
		f.in.passedBy = nil
	}
	return entries, suspects, nil
}

func (s *StandIns) findFault(ctx context.Context, copier Copier, f *suspect) (err error) {
	var known bool
	key := xxhash.Sum64String(f.file.Path) + f.file.Bytes
	s.mu.Lock()
	if f.fault, known = s.faults[key]; !known {
		f.fault, known = s.earlier[key]
	}
	s.mu.Unlock()
	if !known {
		if f.fault, err = copier.Check(ctx, f.file); err != nil {
			return f.note(err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults[key] = f.fault
	return nil
}

// newestAffordable chooses the files of the latest windows, which most queries read. It reorders the suspects.
func (s *StandIns) newestAffordable(suspects []*suspect) (chosen []*suspect) {
	slices.SortFunc(suspects, func(a, b *suspect) int {
		return cmp.Or(cmp.Compare(b.Window, a.Window), cmp.Compare(b.file.Path, a.file.Path))
	})
	room, padding := int64(MaxStandInBytes), s.padding()
	for _, f := range suspects {
		if f.bytes+padding <= room && len(chosen) < maxStandIns {
			chosen, room = append(chosen, f), room-f.bytes-padding
		}
	}
	return chosen
}

func (s *StandIns) padding() int64 { return nullFieldBytes * int64(s.shape.LastColumnID()) }

// affordable chooses all the files that have some fault, or none of them.
func (s *StandIns) affordable(suspects []*suspect) []*suspect {
	padding := s.padding()
	for least := LacksField; len(suspects) > 0; least++ {
		bytes := int64(0)
		for _, f := range suspects {
			bytes += f.bytes + padding
		}
		if bytes <= MaxStandInBytes {
			break
		}
		suspects = slices.DeleteFunc(suspects, func(f *suspect) bool { return f.fault == least })
	}
	return suspects
}

func (s *StandIns) findCopy(ctx context.Context, copier Copier, f *suspect, asked time.Time) error {
	s.mu.Lock()
	f.copy = s.copies[f.file.Path]
	s.mu.Unlock()
	if asked.Before(f.copy.sharedUntil) {
		return nil
	}
	made, err := copier.Copy(ctx, f.file, s.edition.Path("stand-in.parquet"))
	if f.copy = (standIn{}); err != nil {
		return f.note(err)
	}
	f.copy = standIn{made, s.edition.sharedUntil()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies[f.file.Path] = f.copy
	return nil
}

// substitute makes a snapshot with an id of its own, by which a plan finds the same files.
func (s *StandIns) substitute(ctx context.Context, bucket Bucket, own *Snapshot, entries map[*manifest][]entry, copied []*suspect, asked time.Time) (*Snapshot, error) {
	b, err := NewBuilder(ctx, bucket, s.edition, s.shape, uint64(own.Sequence-1))
	if err != nil {
		return nil, err
	}
	b.snapshot |= own.ID & tagBit
	changed, ends := map[*manifest]bool{}, []time.Time{}
	for _, f := range copied {
		if changed[f.in] = true; f.copy.File == nil {
			f.moveTo(bucket.Address(s.edition.Path(barredName)), f.bytes)
			continue
		}
		f.moveTo(bucket.Address(f.copy.Path), int64(f.copy.Bytes))
		ends = append(ends, f.copy.sharedUntil)
	}
	for _, m := range own.manifests {
		if changed[m] {
			b.storing.Go(func() error { return b.write(m.spec, m.batch, entries[m]) })
		} else {
			b.keep(m)
		}
	}
	shown, err := b.Finish(ctx, nil, asked)
	if err != nil {
		return nil, err
	}
	shown.SharedUntil = slices.MinFunc(append(ends, shown.SharedUntil), time.Time.Compare)
	return shown, nil
}

func each[T any](ctx context.Context, all []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelChecks)
	for _, one := range all {
		group.Go(func() error { return do(ctx, one) })
	}
	return group.Wait()
}
