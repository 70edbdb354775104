package codec

import (
	"github.com/quarrystone/tamp/internal/wire"
)

// A peer names the same few generations in every message. A stream remembers this many.
const maxGenerations = 1024

// Parcels decodes those of one stream. A replica's message takes one allocation, where the generated code takes a dozen.
type Parcels struct {
	// Last is the one that was last decoded. Its piece is good only until the next.
	Last *wire.Parcel

	piece       []byte
	generations map[string]*wire.Generation // By their encodings. Nobody changes one.
}

type wholeMessage struct {
	wire.ShardMessage
	message     wire.ReplicaMessage
	body        wire.ReplicaMessage_Raft
	raft        wire.RaftMessage
	generations [3]*wire.Generation
}

// UnmarshalVT sets Last, and keeps no part of b.
func (d *Parcels) UnmarshalVT(b []byte) error {
	const shardMessages = 3<<3 | delimited
	p := &wire.Parcel{}
	block := make([]wholeMessage, count(b, shardMessages))
	d.Last, p.ShardMessages = p, make([]*wire.ShardMessage, 0, len(block))
	s := scanner{message: b}
	for s.next() {
		switch s.tag {
		case shardMessages:
			s.err = d.shardMessage(s.bytes(), &block[0])
			p.ShardMessages, block = append(p.ShardMessages, &block[0].ShardMessage), block[1:]
		case 5<<3 | delimited:
			r := &wire.Report{}
			p.Reports, s.err = append(p.Reports, r), decodeFiltersOf(s.bytes(), r, 1060<<3|delimited, &r.Filters)
		case 151<<3 | delimited:
			d.piece = append(d.piece[:0], s.bytes()...)
			p.Piece = d.piece
		default:
			s.err = p.UnmarshalVT(s.field())
		}
	}
	return s.err
}

func (d *Parcels) shardMessage(b []byte, m *wholeMessage) error {
	s := scanner{message: b}
	for s.next() {
		if s.tag == 2<<3|delimited && m.Message == nil {
			m.Message, s.err = &m.message, d.replicaMessage(s.bytes(), m)
		} else {
			s.err = m.UnmarshalVT(s.field())
		}
	}
	return s.err
}

func (d *Parcels) replicaMessage(b []byte, whole *wholeMessage) error {
	m := &whole.message
	m.Generations = whole.generations[:0]
	s := scanner{message: b}
	for s.next() {
		switch {
		case s.tag == 12<<3|delimited:
			var g *wire.Generation
			g, s.err = d.generation(s.bytes())
			m.Generations = append(m.Generations, g)
		case s.tag == 1<<3|delimited:
			m.From, s.err = d.generation(s.bytes())
		case s.tag == 2<<3|delimited:
			m.To, s.err = d.generation(s.bytes())
		case s.tag == 3<<3|delimited && m.Body == nil:
			m.Body, whole.body.Raft, s.err = &whole.body, &whole.raft, whole.raft.UnmarshalVT(s.bytes())
		default:
			s.err = m.UnmarshalVT(s.field())
		}
	}
	return s.err
}

func (d *Parcels) generation(b []byte) (*wire.Generation, error) {
	if g := d.generations[string(b)]; g != nil {
		return g, nil
	}
	g := &wire.Generation{}
	if err := g.UnmarshalVT(b); err != nil {
		return nil, err
	}
	if d.generations == nil || len(d.generations) == maxGenerations {
		d.generations = map[string]*wire.Generation{}
	}
	d.generations[string(b)] = g
	return g, nil
}
