package logstore

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const annexSuffix = ".annex"

// Annexes have the entries between a link of the chain and a shard's snapshots. Its methods are safe for concurrent use.
//
// An annex may go on from the end of an earlier snapshot's, which its name then gives too. Together they are
// the snapshot's trail. An annex stays for as long as it is in the trail of a snapshot that is held.
type Annexes struct {
	of   Snapshots
	mu   sync.Mutex
	held map[uint64]bool
}

// Annexes returns the shard's, with none held. Only one such value may be in use.
func (s Snapshots) Annexes() *Annexes { return &Annexes{of: s, held: map[uint64]bool{}} }

func annexName(file, after uint64) string {
	if after == 0 {
		return fmt.Sprintf("%016x%s", file, annexSuffix)
	}
	return fmt.Sprintf("%016x-%016x%s", file, after, annexSuffix)
}

func (a *Annexes) named(name string) Aid { return Aid{a.of, a.of.fs.PathJoin(a.of.dir, name)} }

// Whole returns a snapshot's annex, as it is if it starts at a link.
func (a *Annexes) Whole(file uint64) Aid { return a.named(annexName(file, 0)) }

// A listedAnnex may be unfinished.
type listedAnnex struct {
	name  string
	after uint64
}

// list is by snapshot.
func (a *Annexes) list() (map[uint64]listedAnnex, error) {
	names, err := a.of.fs.List(a.of.dir)
	annexes := map[uint64]listedAnnex{}
	for _, name := range names {
		var file, after uint64
		if strings.Contains(name, annexSuffix) {
			_, _ = fmt.Sscanf(name, "%16x-%16x", &file, &after) // What is not there stays 0.
		}
		if file != 0 {
			annexes[file] = listedAnnex{name, after}
		}
	}
	return annexes, unlessMissing(err)
}

// takeTrail removes a snapshot's from a list, and returns it oldest first. It reports whether that lacks nothing.
func takeTrail(annexes map[uint64]listedAnnex, file uint64) (names []string, whole bool) {
	for whole = file != 0; file != 0; {
		annex := annexes[file]
		delete(annexes, file)
		names, whole, file = append(names, annex.name), whole && annex.name == annexName(file, annex.after), annex.after
	}
	slices.Reverse(names)
	return names, whole
}

var errNoTrail = errors.New("the entries before the snapshot are gone")

func (a *Annexes) trail(file uint64) ([]string, error) {
	annexes, err := a.list()
	if names, whole := takeTrail(annexes, file); whole || err != nil {
		return names, err
	}
	return nil, errNoTrail
}

// Save holds a snapshot, and durably writes its annex. That goes on from the trail of the snapshot after, if there is one.
func (a *Annexes) Save(file, after uint64, content io.WriterTo) error {
	if _, err := a.trail(after); errors.Is(err, errNoTrail) {
		after = 0
	} else if err != nil {
		return err
	}
	a.Hold(file)
	return a.named(annexName(file, after)).Save(content)
}

// Read gives the verified content of each annex in a snapshot's trail to consume.
func (a *Annexes) Read(file uint64, consume func(io.Reader) error) error {
	names, err := a.trail(file)
	for i := 0; err == nil && i < len(names); i++ {
		err = a.named(names[i]).read(func(r io.Reader) error { return ReadFramed(r, aidMagic, consume) })
	}
	return err
}

// Hold keeps a snapshot's trail until Release.
func (a *Annexes) Hold(file uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.held[file] = true
}

// Release ends the holds on some snapshots, and removes every annex that is not needed.
func (a *Annexes) Release(files ...uint64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, file := range files {
		delete(a.held, file)
	}
	annexes, err := a.list()
	for file := range a.held {
		takeTrail(annexes, file)
	}
	for _, annex := range annexes {
		err = errors.Join(err, a.remove(annex))
	}
	return err
}

func (a *Annexes) remove(annex listedAnnex) error {
	return unlessMissing(a.of.fs.Remove(a.named(annex.name).path))
}

// GiveUpEarlier frees the room of the annexes whose own snapshots have gone.
func (a *Annexes) GiveUpEarlier() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	annexes, err := a.list()
	for file, annex := range annexes {
		if !a.held[file] {
			err = errors.Join(err, a.remove(annex))
		}
	}
	return err
}

// A trail travels as two framed files: the earlier annexes, joined, and then the snapshot's own.
// They stay apart, since a boot reads an annex into memory if it is the whole trail.

// Send writes the trail that Save would make. If it fails, Receive finds what it wrote corrupt.
func (a *Annexes) Send(to io.Writer, after uint64, content io.WriterTo) error {
	if err := WriteFramed(to, aidMagic, joinedTrail{a, after}); err != nil {
		return err
	}
	return WriteFramed(to, aidMagic, content)
}

type joinedTrail struct {
	of   *Annexes
	file uint64
}

func (t joinedTrail) WriteTo(w io.Writer) (written int64, err error) {
	err = t.of.Read(t.file, func(r io.Reader) error {
		n, err := io.Copy(w, r)
		written += n
		return err
	})
	if errors.Is(err, errNoTrail) {
		return 0, nil
	}
	return written, err
}

// Receive is like Save, for a trail that another member has sent.
func (a *Annexes) Receive(file uint64, from io.Reader) error {
	var after uint64
	err := ReadFramed(from, aidMagic, func(r io.Reader) error {
		earlier := bufio.NewReader(r)
		if _, err := earlier.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		after = rand.Uint64() | 1
		return a.Save(after, 0, earlier)
	})
	if err == nil {
		err = ReadFramed(from, aidMagic, func(r io.Reader) error { return a.Save(file, after, bufio.NewReader(r)) })
	}
	return cmp.Or(err, a.Release(after))
}
