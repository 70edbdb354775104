package format

import (
	"bytes"
	"context"
	"io"

	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/worker"
)

const (
	// One connection to a remote store carries far less than a scan can read. So a cell's runs share this many, each for a piece at a time.
	scanConnections = 8
	pieceBytes      = 4 << 20
)

// pieces reads a long range through several requests at once.
type pieces struct {
	ctx    context.Context
	cancel context.CancelFunc
	store  worker.Store
	path   string
	// The bytes from next to end are yet to be asked for.
	next, end int64
	width     int
	first     io.Closer
	current   io.Reader
	// held is current's buffer, and given how much has been read in all.
	held  []byte
	given int64
	ahead []func() piece
}

type piece struct {
	data []byte
	err  error
}

func getInPieces(ctx context.Context, store worker.Store, path string, offset, length int64, width int) (io.ReadCloser, error) {
	if width < 2 || length < 2*pieceBytes {
		return packname.Get(ctx, store, path, offset, length)
	}
	ctx, cancel := context.WithCancel(ctx)
	first, err := store.Get(ctx, path, offset, pieceBytes)
	if err != nil {
		cancel()
		return nil, err
	}
	return &pieces{ctx: ctx, cancel: cancel, store: store, path: path, next: offset + pieceBytes, end: offset + length, width: width, first: first, current: first}, nil
}

func (p *pieces) Read(to []byte) (int, error) {
	// A cell that has only been opened ahead of its turn has read one window.
	if p.given >= maxWindow {
		p.askAhead(nil)
	}
	n, err := p.current.Read(to)
	p.given += int64(n)
	// An object that is too short ends within a piece, or the next piece is empty.
	if err != io.EOF || p.given == 0 || p.given%pieceBytes != 0 {
		return n, err
	}
	if p.askAhead(nil); len(p.ahead) == 0 {
		return n, io.EOF
	}
	got := p.ahead[0]()
	if got.err != nil {
		return n, got.err
	}
	p.ahead = p.ahead[1:]
	p.askAhead(p.held)
	p.current, p.held = bytes.NewReader(got.data), got.data
	return n, nil
}

func (p *pieces) askAhead(spare []byte) {
	for ; len(p.ahead) < p.width && p.next < p.end; spare = nil {
		offset, length, buffer := p.next, min(pieceBytes, p.end-p.next), bytes.NewBuffer(spare[:0])
		p.next += length
		p.ahead = append(p.ahead, begin(func() piece { return p.fetch(buffer, offset, length) }))
	}
}

func (p *pieces) fetch(buffer *bytes.Buffer, offset, length int64) piece {
	body, err := p.store.Get(p.ctx, p.path, offset, length)
	if err != nil {
		return piece{err: err}
	}
	defer body.Close()
	buffer.Grow(int(length) + bytes.MinRead)
	if _, err = buffer.ReadFrom(body); err == nil && buffer.Len() == 0 {
		err = io.EOF
	}
	return piece{buffer.Bytes(), err}
}

func (p *pieces) Close() error {
	defer p.cancel()
	return p.first.Close()
}
