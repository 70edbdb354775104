package chain

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

// An Object is a link, manifest or piece that a path needs.
type Object struct {
	// Name is its path within the folder.
	Name  string
	Bytes int64

	owner Name
	piece *wire.Piece
}

// Objects returns all that a replay of the path reads, oldest first.
func (p Path) Objects() []Object {
	var objects []Object
	if c := p.Checkpoint; c.Manifest != nil {
		for _, piece := range c.allPieces() {
			objects = append(objects, Object{Name: piece.Object, Bytes: piece.Bytes, piece: piece})
		}
		objects = append(objects, Object{Name: c.Name().checkpoint(), Bytes: c.bytes, owner: c.Name()})
	}
	for _, l := range p.links {
		objects = append(objects, Object{Name: string(l.name), Bytes: l.bytes, owner: l.name})
	}
	return objects
}

// Verify reads an object, and checks it as a replay would. The error is a *Fault if it is damaged.
func (f Folder) Verify(ctx context.Context, o Object) (err error) {
	switch {
	case o.piece != nil:
		_, err = f.readPiece(ctx, o.piece)
	case o.Name == o.owner.checkpoint():
		_, err = f.Manifest(ctx, o.owner)
	default:
		_, _, err = f.readLink(ctx, o.owner, o.Bytes)
	}
	return err
}

// Mend writes a damaged piece again, if it is one of these segments and so comes out as it first did.
func (f Folder) Mend(ctx context.Context, o Object, from *segment.Set) (mended bool, err error) {
	plain, readErr := from.ReadSegment(segment.ID(o.piece.GetSegment()), nil)
	data := encoder().EncodeAll(plain, nil)
	if sum := sha256.Sum256(data); readErr == nil && bytes.Equal(sum[:], o.piece.GetHash()) {
		err = f.put(ctx, o.Name, data)
		return err == nil, err
	}
	return false, nil
}
