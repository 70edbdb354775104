package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/wire"
)

// A Link is what is known of one that has been written, or read whole.
type Link struct {
	Name   Name
	Header *wire.LinkHeader
	Hash   []byte
	Bytes  int64
}

// Seal reports whether the chain goes on in another store.
func (l Link) Seal() bool { return l.Header.GetSealedFor() != nil }

// before returns the link that was the head when a link was named, or "".
func before(h *wire.LinkHeader) Name { return Name(cmp.Or(h.GetParent(), h.GetPrevious())) }

func (f Folder) checkHeader(h *wire.LinkHeader, want Name) error {
	name, parent, before := Name(h.GetName()), Name(h.GetParent()), before(h)
	switch {
	case h.GetChain() != f.ID || h.GetShard() != f.Shard || name != want:
		return errors.New("it belongs in another place")
	case !name.Valid() || name.Number() == 0:
		return fmt.Errorf("%q is not the name of a link", name)
	case name.Number() > 1 && parent != name.previous():
		return errors.New("only a turn's first link may follow another than the one before it")
	case before != "" && (!before.Valid() || before.Number() == 0 || before >= name):
		return fmt.Errorf("%q cannot come before it", before)
	}
	return nil
}

// PutLink writes a link whose entries follow those of parent. It fills in the header's place and parent. Only a turn's
// first link may have the zero Link for a parent, and it is then not whole until it has a checkpoint.
func (f Folder) PutLink(ctx context.Context, name Name, parent Link, h *wire.LinkHeader, entries [][]byte) (Link, error) {
	h.Chain, h.Shard, h.Name, h.Parent, h.ParentHash = f.ID, f.Shard, string(name), string(parent.Name), parent.Hash
	if err := f.checkHeader(h, name); err != nil {
		return Link{}, fmt.Errorf("link %s: %w", name, err)
	}
	header, err := h.MarshalVT()
	if err != nil {
		return Link{}, err
	}
	body := joinEntries(entries)
	if len(body) > MaxLinkBytes || headerStart+len(header)+4 > maxLinkHeaderBytes {
		return Link{}, fmt.Errorf("link %s is too large, with a header of %d bytes and entries of %d", name, len(header), len(body))
	}
	object, hash := frame(linkMagic, header, body)
	return Link{name, h, hash, int64(len(object))}, f.put(ctx, string(name), object)
}

func (f Folder) decodeHeader(header []byte, name Name) (*wire.LinkHeader, error) {
	h := &wire.LinkHeader{}
	if err := h.UnmarshalVT(header); err != nil {
		return nil, err
	}
	return h, f.checkHeader(h, name)
}

// Header reads no more of a link than its header.
func (f Folder) Header(ctx context.Context, name Name) (*wire.LinkHeader, error) {
	return confirmed(func() (*wire.LinkHeader, error) { return f.readHeader(ctx, name) })
}

func (f Folder) readHeader(ctx context.Context, name Name) (h *wire.LinkHeader, err error) {
	start, err := f.get(ctx, string(name), maxLinkHeaderBytes)
	if err != nil {
		return nil, err
	}
	header, _, err := headerOf(linkMagic, start)
	if err == nil {
		h, err = f.decodeHeader(header, name)
	}
	return h, f.damaged(string(name), err)
}

// Link reads and verifies a link. The error is a *Fault if it is damaged, and matches fs.ErrNotExist if it is absent.
func (f Folder) Link(ctx context.Context, name Name) (Link, error) {
	link, _, err := f.readLink(ctx, name, 0)
	return link, err
}

// Entries is Link, and returns the link's entries too.
func (f Folder) Entries(ctx context.Context, name Name) (Link, [][]byte, error) {
	link, body, err := f.readLink(ctx, name, 0)
	if err != nil {
		return Link{}, nil, err
	}
	entries, err := splitEntries(body)
	return link, entries, f.damaged(string(name), err)
}

func (f Folder) readLink(ctx context.Context, name Name, expectedBytes int64) (link Link, body []byte, err error) {
	link, err = confirmed(func() (link Link, err error) {
		link, body, err = f.readLinkOnce(ctx, name, expectedBytes)
		return link, err
	})
	return link, body, err
}

func (f Folder) readLinkOnce(ctx context.Context, name Name, expectedBytes int64) (link Link, body []byte, err error) {
	object, err := f.getWhole(ctx, string(name), expectedBytes)
	if err != nil {
		return Link{}, nil, err
	}
	link = Link{Name: name, Bytes: int64(len(object))}
	header, body, hash, err := unframe(linkMagic, object)
	if link.Hash = hash; err == nil {
		link.Header, err = f.decodeHeader(header, name)
	}
	return link, body, f.damaged(string(name), err)
}
