package transport

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// Every parcel passes through here, so no message is too large to arrive. One that a peer refused would be sent
// again for ever, and if it were an entry, its shard would commit nothing more.

// A receipt can follow each piece, so a link of 300 kbit/s does not seem silent, nor one of 1 Mbit/s stuck.
const pieceBytes = 32 << 10

func sendParcel(send func(*wire.Parcel) error, parcel *wire.Parcel) error {
	if parcel.SizeVT() <= pieceBytes {
		return send(parcel)
	}
	data, err := parcel.MarshalVT()
	if err != nil {
		return err
	}
	left := len(data)
	for piece := range slices.Chunk(data, pieceBytes) {
		left -= len(piece)
		if err := send(&wire.Parcel{Piece: piece, LastPiece: left == 0}); err != nil {
			return err
		}
	}
	return nil
}

// An assembly holds the pieces that one stream has brought so far.
type assembly struct{ data []byte }

// add returns the parcel to deliver, or nil while pieces of it are missing.
func (a *assembly) add(parcel *wire.Parcel) (*wire.Parcel, error) {
	// No protobuf message is larger.
	const maxBytes = 1<<31 - 1
	switch {
	case len(parcel.Piece) == 0:
		return parcel, nil
	case len(parcel.Piece) > maxBytes-len(a.data):
		return nil, fmt.Errorf("a parcel's pieces pass %d bytes", maxBytes)
	}
	a.data = append(a.data, parcel.Piece...)
	if !parcel.LastPiece {
		return nil, nil
	}
	whole, data := &wire.Parcel{}, a.data
	a.data = nil
	return whole, whole.UnmarshalVT(data)
}
