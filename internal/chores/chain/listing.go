package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/s3store"
)

// A Listing is what a folder holds.
type Listing struct {
	// Last is the highest claim or link, whole or not, or "".
	Last Name
	// Faults are the strays, and the damaged objects that were come upon.
	Faults []*Fault

	// from is where the listing starts.
	from Name
	// All but the strays, and the links among them. Both rise.
	objects []string
	links   []Name
	// The size of each that is not known to be damaged.
	sizes map[string]int64
}

// LastLink returns the highest link, whole or not, or "".
func (l *Listing) LastLink() Name {
	if len(l.links) == 0 {
		return ""
	}
	return l.links[len(l.links)-1]
}

// LinksAfter returns those above a name, whole or not, rising. The listing must not start above that name.
func (l *Listing) LinksAfter(name Name) []Name {
	return slices.DeleteFunc(slices.Clone(l.links), func(link Name) bool { return link <= name })
}

// Reaching returns a listing that starts no later than a name: the one given, or else a new one.
func (f Folder) Reaching(ctx context.Context, l *Listing, name Name) (*Listing, error) {
	if l.from <= name {
		return l, nil
	}
	return f.list(ctx, name)
}

// HasTraceOf reports whether a link or any part of its checkpoint is listed, be it sound or not.
func (l *Listing) HasTraceOf(link Name) bool {
	return slices.ContainsFunc(l.objects, func(object string) bool { owner, _ := ownerOf(object); return owner == link })
}

// lists reports whether a claim or a link is there, be it sound or not.
func (l *Listing) lists(name Name) bool {
	_, listed := slices.BinarySearch(l.objects, string(name))
	return listed
}

func (l *Listing) has(object string) bool {
	_, found := l.sizes[object]
	return found
}

// list leaves out what lies below from.
func (f Folder) list(ctx context.Context, from Name) (*Listing, error) {
	l, prefix, after := &Listing{from: from, sizes: map[string]int64{}}, f.Prefix(), ""
	if from != "" {
		// Every name has the same length, so this comes after all that belongs to the name before.
		after = prefix + string(from.previous()) + "~"
	}
	return l, f.Store.WalkAfter(ctx, prefix, after, func(entry s3store.Entry) {
		object := strings.TrimPrefix(entry.Path, prefix)
		owner, ours := ownerOf(object)
		switch {
		case object == "": // Some tools mark a folder so.
			return
		case !ours:
			l.Faults = append(l.Faults, &Fault{entry.Path, ErrStray})
			return
		case object == string(owner):
			l.Last = max(l.Last, owner)
			if owner.Number() > 0 {
				l.links = append(l.links, owner)
			}
		}
		l.objects, l.sizes[object] = append(l.objects, object), entry.Bytes
	})
}

// A Path is a checkpoint and the links from its own to some later one. The zero Path is that of an empty chain.
type Path struct {
	Checkpoint Checkpoint
	links      []listed
}

type listed struct {
	name  Name
	bytes int64
}

// End returns the last link, or "".
func (p Path) End() Name {
	if len(p.links) == 0 {
		return ""
	}
	return p.links[len(p.links)-1].name
}

// Links returns the names of the links, oldest first.
func (p Path) Links() []Name {
	names := make([]Name, len(p.links))
	for i, l := range p.links {
		names[i] = l.name
	}
	return names
}

// LogBytes returns the size of the links that follow the checkpoint.
func (p Path) LogBytes() (sum int64) {
	for _, l := range p.links {
		if l.name != p.Checkpoint.Name() {
			sum += l.bytes
		}
	}
	return sum
}

// Then returns the path to a child of End. A link with no parent starts a new path, which lacks a checkpoint until From.
func (p Path) Then(link Link) Path {
	if link.Header.GetParent() == "" {
		p = Path{}
	}
	p.links = append(slices.Clip(p.links), listed{link.Name, link.Bytes})
	return p
}

// From returns what is left of the path after a newer checkpoint of one of its links. Any other changes nothing.
func (p Path) From(c Checkpoint) Path {
	for i, l := range p.links {
		if l.name == c.Name() {
			return Path{c, p.links[i:]}
		}
	}
	return p
}

// The reasons for which a look fails, though the store answered.
var (
	ErrOvertaken = errors.New("the store has a later claim or link")
	ErrBroken    = errors.New("the store lacks part of the chain")
)

// Look lists the folder once, from a path's oldest piece on. It fails unless the store has the whole path and mine, which
// is the last claim or link that the caller wrote, and has nothing after that. The listing is valid with either reason.
func (f Folder) Look(ctx context.Context, p Path, mine Name) (*Listing, error) {
	oldest := string(p.Checkpoint.Name())
	for _, piece := range p.Checkpoint.GetSegments() {
		oldest = min(oldest, piece.Object)
	}
	from, _ := ownerOf(oldest)
	return f.lookFrom(ctx, from, p, mine)
}

// Glance is Look, but passes over the pieces that the checkpoint shares with earlier ones, which may fill many pages.
func (f Folder) Glance(ctx context.Context, p Path, mine Name) (*Listing, error) {
	return f.lookFrom(ctx, p.Checkpoint.Name(), p, mine)
}

// Long reports whether the listing took more than one page.
func (l *Listing) Long() bool { return len(l.objects) > s3store.PageSize }

func (f Folder) lookFrom(ctx context.Context, from Name, p Path, mine Name) (*Listing, error) {
	l, err := f.list(ctx, from)
	if err != nil {
		return nil, err
	}
	return l, f.Judge(l, p, mine)
}

// Judge is Look on a listing that Look or Glance has made for the same path.
func (f Folder) Judge(l *Listing, p Path, mine Name) error {
	switch {
	case l.Last > mine:
		return fmt.Errorf("%w: %s%s", ErrOvertaken, f.Prefix(), l.Last)
	case l.Last < mine:
		return fmt.Errorf("%w: %s%s is absent", ErrBroken, f.Prefix(), mine)
	}
	if lacks := l.lacks(p); lacks != "" {
		return fmt.Errorf("%w: %s%s is absent, or has another size", ErrBroken, f.Prefix(), lacks)
	}
	return nil
}

// lacks returns an object of a path that the listing does not show as it should, or "".
func (l *Listing) lacks(p Path) string {
	if len(p.links) == 0 {
		return ""
	}
	if manifest := p.links[0].name.checkpoint(); p.Checkpoint.Manifest == nil || l.sizes[manifest] != p.Checkpoint.bytes {
		return manifest
	}
	for _, piece := range p.Checkpoint.allPieces() {
		if piece.Object >= string(l.from) && l.sizes[piece.Object] != piece.Bytes {
			return piece.Object
		}
	}
	for _, link := range p.links {
		if l.sizes[string(link.name)] != link.bytes {
			return string(link.name)
		}
	}
	return ""
}
