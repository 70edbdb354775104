package chain

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// A checkpoint shares the pieces of its segments with earlier ones. A piece is named after the link that first needed it.
//
// Pieces are condemned and settled as files are. The log names a floor, which is a checkpoint, and that condemns every
// piece from before it that it does not have. No later checkpoint names a condemned piece: it writes the segment again,
// under its own name. So a delete that arrives late is harmless.

// A floor says which pieces are condemned.
type floor struct {
	name Name
	has  map[string]bool
}

func floorAt(name Name, c Checkpoint) floor {
	f := floor{name, map[string]bool{}}
	for _, p := range c.GetSegments() {
		f.has[p.Object] = true
	}
	return f
}

// readFloor takes a floor whose manifest is lost to have no piece.
func (f Folder) readFloor(ctx context.Context, name Name) (floor, error) {
	if name == "" {
		return floor{}, nil
	}
	c, err := f.Manifest(ctx, name)
	if _, damaged := errors.AsType[*Fault](err); damaged || errors.Is(err, fs.ErrNotExist) {
		return floor{name: name}, nil
	}
	return floorAt(name, c), err
}

func (f floor) condemns(p *wire.Piece) bool {
	owner, _ := ownerOf(p.Object)
	return owner < f.name && !f.has[p.Object]
}

func (f floor) breaks(c Checkpoint) bool { return slices.ContainsFunc(c.GetSegments(), f.condemns) }

// Reusable returns the pieces of a turn's latest checkpoint that its next may share. The floor is the log's, since the turn was claimed.
func (f Folder) Reusable(ctx context.Context, latest Checkpoint, floor Name) ([]*wire.Piece, error) {
	pieces := slices.Clone(latest.GetSegments())
	if floor == latest.Name() || !floorAt(floor, Checkpoint{}).breaks(latest) {
		return pieces, nil
	}
	logged, err := f.readFloor(ctx, floor)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(pieces, logged.condemns), nil
}
