// Package packer uploads the small files of concurrent ingests as packs. See journal/packs.md.
//
// It works as a log's group commit does. Files that may share a pack wait in one line. A line with no upload under way starts one
// at once, so a lone writer waits for nobody. Files that arrive meanwhile make the next pack.
package packer

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An upload that takes this many times the usual, and at least this long, holds up its line no longer.
const slowFactor, leastPatience = 3, 100 * time.Millisecond

// A File is one file to upload.
type File struct {
	// Store must be comparable. Files share a pack only if they have the same one.
	Store freshname.Store
	Token *tampv1.Token
	// Prefix is the lease's, and Name follows it in the path of a plain object.
	Prefix, Name string
	Data         []byte
	// Alone asks for an object of its own.
	Alone bool

	// Upload sets one of these. Path is the one to commit.
	Path string
	Err  error
}

// A Packer is safe for concurrent use. The zero value is ready.
type Packer struct {
	mu    sync.Mutex
	lines map[lineKey]*line
	usual time.Duration // A moving mean of the uploads' times.
}

type lineKey struct {
	store              freshname.Store
	root               string
	incarnation, shard uint32
}

type line struct {
	lineKey
	uploading int
	// next is the pack that is gathering, or nil.
	next *pack
}

// A pack's fields are guarded by the packer's mutex. Once done is closed, none changes that its members read.
type pack struct {
	members     []*member
	first, last uint64
	bytes       int
	// waiting counts the members whose callers have not given up.
	waiting   int
	impatient *time.Timer
	cancel    context.CancelFunc // Set once the upload has begun.
	done      chan struct{}
	err       error
}

type member struct {
	File
	pack      *pack
	abandoned bool
}

// Upload stores some files, in packs with each other and with those of concurrent calls. If ctx ends, only these files fail.
func (p *Packer) Upload(ctx context.Context, files []*File) {
	p.UploadSets(ctx, [][]*File{files}, func([]int) {})
}

// UploadSets is Upload for the files of several commits. It calls stored with the indexes of some sets as soon as their
// uploads have ended, so that none waits for a pack that has no file of its own. Those calls run at once, and it waits for them.
func (p *Packer) UploadSets(ctx context.Context, sets [][]*File, stored func(indexes []int)) {
	files := slices.Concat(sets...)
	slices.SortStableFunc(files, func(a, b *File) int { return cmp.Compare(a.Token.GetCounter(), b.Token.GetCounter()) })
	members := make(map[*File]*member, len(files))
	for i, m := range p.enter(files) {
		members[files[i]] = m
	}
	// The sets that lie wholly in one pack go on together, and any other by itself.
	type fate struct {
		pack *pack
		set  int
	}
	together := map[fate][]int{}
	for i, set := range sets {
		var shared fate
		if len(set) > 0 {
			shared.pack = members[set[0]].pack
		}
		if slices.ContainsFunc(set, func(f *File) bool { return members[f].pack != shared.pack }) {
			shared = fate{set: i + 1}
		}
		together[shared] = append(together[shared], i)
	}
	var waits sync.WaitGroup
	for _, indexes := range together {
		waits.Go(func() {
			for _, i := range indexes {
				for _, f := range sets[i] {
					p.await(ctx, members[f], f)
				}
			}
			stored(indexes)
		})
	}
	waits.Wait()
}

func (p *Packer) await(ctx context.Context, m *member, f *File) {
	select {
	case <-m.pack.done:
	case <-ctx.Done():
		if p.abandon(m) {
			f.Err = context.Cause(ctx)
			return
		}
	}
	if f.Err = m.pack.err; f.Err == nil {
		f.Path = m.Path
	}
}

func (p *Packer) enter(files []*File) []*member {
	p.mu.Lock()
	defer p.mu.Unlock()
	members := make([]*member, len(files))
	// A line is busy only with other calls' uploads, so the last pack of a large flush does not wait for its first.
	wasBusy := map[*line]bool{}
	for i, f := range files {
		l := p.lineOf(f)
		if _, seen := wasBusy[l]; !seen {
			wasBusy[l] = l.uploading > 0
		}
		if l.next != nil && !l.next.fits(f) {
			p.start(l)
		}
		if l.next == nil {
			l.next = &pack{first: f.Token.GetCounter(), last: f.Token.GetCounter(), done: make(chan struct{})}
		}
		members[i] = l.next.add(f)
	}
	for l, busy := range wasBusy {
		if !busy {
			p.start(l)
		} else if next := l.next; next.impatient == nil {
			next.impatient = time.AfterFunc(max(leastPatience, slowFactor*p.usual), func() { p.startIfNext(l, next) })
		}
	}
	return members
}

func (p *Packer) lineOf(f *File) *line {
	// A prefix is ROOT/INCARNATION/TABLE/COUNTER-.
	key := lineKey{f.Store, path.Dir(path.Dir(path.Dir(f.Prefix))), f.Token.GetIncarnation(), f.Token.GetShard()}
	if f.Alone {
		return &line{lineKey: key}
	}
	if p.lines == nil {
		p.lines = map[lineKey]*line{}
	}
	if p.lines[key] == nil {
		p.lines[key] = &line{lineKey: key}
	}
	return p.lines[key]
}

func (k *pack) fits(f *File) bool {
	counter := f.Token.GetCounter()
	return len(k.members) < packname.MaxFiles && k.bytes+len(f.Data) <= packname.MaxBytesOfFiles && max(k.last, counter)-min(k.first, counter) <= packname.MaxSpan
}

func (k *pack) add(f *File) *member {
	m := &member{File: *f, pack: k}
	k.members, k.bytes, k.waiting = append(k.members, m), k.bytes+len(f.Data), k.waiting+1
	k.first, k.last = min(k.first, f.Token.GetCounter()), max(k.last, f.Token.GetCounter())
	return m
}

// abandon reports false if the member's upload has ended already. An upload is called off once nobody waits for it.
func (p *Packer) abandon(m *member) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-m.pack.done:
		return false
	default:
	}
	m.abandoned = true
	if m.pack.waiting--; m.pack.waiting == 0 && m.pack.cancel != nil {
		m.pack.cancel()
	}
	return true
}

func (p *Packer) startIfNext(l *line, next *pack) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.next == next {
		p.start(l)
	}
}

// start begins the upload of a line's next pack. That upload belongs to no one caller, so it has a context of its own.
func (p *Packer) start(l *line) {
	k := l.next
	if l.next, l.uploading = nil, l.uploading+1; k.impatient != nil {
		k.impatient.Stop()
	}
	ctx, cancel := context.WithCancel(context.Background())
	k.cancel = cancel
	members := slices.DeleteFunc(k.members, func(m *member) bool { return m.abandoned })
	go func() {
		defer cancel()
		began := time.Now()
		err := l.put(ctx, packname.Pack{Incarnation: l.incarnation, Shard: l.shard, First: k.first, Last: k.last}, members)
		p.finish(l, k, time.Since(began), err)
	}()
}

func (p *Packer) finish(l *line, k *pack, took time.Duration, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if k.err = err; err == nil {
		p.usual += (took - p.usual) / 16
	}
	close(k.done)
	// Any upload's end lets the next begin, so one that hangs slows its line only once.
	if l.uploading--; l.next != nil {
		p.start(l)
	} else if l.uploading == 0 && p.lines[l.lineKey] == l {
		delete(p.lines, l.lineKey)
	}
}

// put sets each member's path. A lone file needs no pack.
func (k lineKey) put(ctx context.Context, name packname.Pack, members []*member) (err error) {
	switch len(members) {
	case 0:
		return nil
	case 1:
		m := members[0]
		m.Path, err = freshname.Put(ctx, k.store, m.Prefix+m.Name, bytes.NewReader(m.Data), int64(len(m.Data)))
		return err
	}
	size := 0
	for _, m := range members {
		size += len(m.Data) + packname.MaxLineBytes
	}
	body := make([]byte, 0, size)
	for _, m := range members {
		body = append(body, m.Data...)
	}
	for _, m := range members {
		body = packname.AppendIndexLine(body, len(m.Data), m.Prefix, m.Name)
	}
	name.Files, name.Bytes = uint32(len(members)), uint32(len(body))
	_, err = freshname.Write(ctx, name.Path(k.root), func(ctx context.Context, _ string) error {
		name.Serial = rand.Uint32()
		return k.store.Put(ctx, name.Path(k.root), bytes.NewReader(body), int64(len(body)))
	})
	offset := uint32(0)
	for i, m := range members {
		m.Path = m.Prefix + packname.File{Pack: name, Number: uint32(i), Offset: offset, Bytes: uint32(len(m.Data)), Plain: m.Name}.Name()
		offset += uint32(len(m.Data))
	}
	return err
}
