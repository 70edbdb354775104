package format

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sort"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A SliceMerger is a FileMerger that can merge a slice from only some of the bytes of its shared inputs.
type SliceMerger interface {
	FileMerger
	// Extents returns the bytes that the slice needs of a shared input, beside those that Extents itself has read. The whole
	// file's checksum cannot be compared with a part, so it returns [ErrCannotSeek] unless the format checks all that it reads.
	Extents(shared Input, slice *tampv1.Slice) ([]Extent, error)
}

// An Extent is a range of a file's bytes.
type Extent struct{ Offset, Length int64 }

func (e Extent) end() int64 { return e.Offset + e.Length }

const (
	// Footers are fetched in requests of at least this size. So is a gap between two extents that is no larger.
	leastRequestBytes = 256 << 10
	// A file of up to this size is fetched whole.
	smallInputBytes = 4 * leastRequestBytes
)

// A partialCopy has some of an input's bytes in a scratch.
type partialCopy struct {
	size int64
	// pieces rise, and do not overlap.
	pieces []copiedPiece
	// fetch is set while a read of other bytes may get them from the store.
	fetch func(Extent) (*io.SectionReader, error)
	// failure is kept because a format may wrap, replace or swallow it.
	failure error
}

type copiedPiece struct {
	Extent
	data *io.SectionReader
}

// copyPart fetches what a job's slice needs of a shared input. It returns nil if the format needs all of it.
func copyPart(ctx context.Context, task *worker.Task, codec SliceMerger, file *tampv1.File, to *worker.Scratch) (*io.SectionReader, error) {
	c := &partialCopy{size: int64(file.Bytes), fetch: func(e Extent) (*io.SectionReader, error) {
		body, err := task.OpenRange(ctx, file, e.Offset, e.Length)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return to.Append(body, e.Length)
	}}
	data := io.NewSectionReader(c, 0, c.size)
	extents, err := codec.Extents(Input{File: file, Data: data, Partial: true}, task.Job.GetSlice())
	if c.failure != nil || errors.Is(err, ErrCannotSeek) {
		return nil, c.failure
	}
	if err != nil {
		return nil, &worker.BadInputError{Path: file.Path, Err: err}
	}
	for _, extent := range joined(extents) {
		if err := c.fill(extent); err != nil {
			return nil, err
		}
	}
	c.fetch = nil
	return data, nil
}

// joined sorts extents, and makes one of those that are close together.
func joined(extents []Extent) (fewer []Extent) {
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, e := range extents {
		if last := len(fewer) - 1; last >= 0 && e.Offset <= fewer[last].end()+leastRequestBytes {
			fewer[last].Length = max(fewer[last].end(), e.end()) - fewer[last].Offset
		} else {
			fewer = append(fewer, e)
		}
	}
	return fewer
}

// after returns the place of the first piece that ends after an offset.
func (c *partialCopy) after(offset int64) int {
	return sort.Search(len(c.pieces), func(i int) bool { return c.pieces[i].end() > offset })
}

// fill fetches the bytes of an extent that the copy lacks.
func (c *partialCopy) fill(e Extent) error {
	for at := e.Offset; at < e.end(); {
		i, end := c.after(at), e.end()
		if i < len(c.pieces) && c.pieces[i].Offset <= at {
			at = c.pieces[i].end()
			continue
		}
		if i < len(c.pieces) {
			end = min(end, c.pieces[i].Offset)
		}
		gap := Extent{at, end - at}
		data, err := c.fetch(gap)
		if err != nil {
			c.failure = err
			return err
		}
		c.pieces, at = slices.Insert(c.pieces, i, copiedPiece{gap, data}), end
	}
	return nil
}

// ReadAt is called through an io.SectionReader, which keeps it within the file.
func (c *partialCopy) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if i := c.after(at); i < len(c.pieces) && c.pieces[i].Offset <= at {
			piece := c.pieces[i]
			read, err := piece.data.ReadAt(p[n:][:min(int64(len(p)-n), piece.end()-at)], at-piece.Offset)
			if n += read; err != nil {
				return n, err
			}
			continue
		}
		if c.fetch == nil {
			return n, errors.New("it points outside the part that its slice needs")
		}
		// A format reads its file's end both backwards and forwards.
		start, end := max(at-leastRequestBytes, 0), min(offset+int64(len(p))+leastRequestBytes, c.size)
		if err := c.fill(Extent{start, end - start}); err != nil {
			return n, err
		}
	}
	return n, nil
}
