package format

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strconv"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A spill holds the rows of partial merges in a scratch. It is both the store and the codec of those runs, so that the
// same loop merges them again. A file's path is its offset, and a row is
//
//	key length (uvarint), key, value length + 1 or 0 for a tombstone (uvarint), value
type spill struct{ scratch worker.Scratch }

// add stores the rows that produce gives as a run.
func (s *spill) add(produce func(emit func(*Row) error) error) (*tampv1.Run, error) {
	start := s.scratch.Size()
	file := &tampv1.File{Path: strconv.FormatInt(start, 10)}
	var encoded []byte
	err := produce(func(row *Row) error {
		file.Rows, file.MaxKey = file.Rows+1, append(file.MaxKey[:0], row.Key...)
		encoded = append(binary.AppendUvarint(encoded[:0], uint64(len(row.Key))), row.Key...)
		if row.Deleted {
			encoded = append(encoded, 0)
		} else {
			encoded = append(binary.AppendUvarint(encoded, uint64(len(row.Value))+1), row.Value...)
		}
		_, err := s.scratch.Write(encoded)
		return err
	})
	if err != nil || file.Rows == 0 {
		return &tampv1.Run{}, err
	}
	file.Bytes = uint64(s.scratch.Size() - start)
	return &tampv1.Run{Files: []*tampv1.File{file}}, nil
}

func (s *spill) Get(_ context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	start, err := strconv.ParseInt(path, 10, 64)
	return io.NopCloser(io.NewSectionReader(&s.scratch, start+offset, length)), err
}

func (*spill) Put(context.Context, string, io.ReadSeeker, int64) error { return errors.ErrUnsupported }
func (*spill) NewWriter(io.Writer) (Writer, error)                     { return nil, errors.ErrUnsupported }
func (*spill) Extension() string                                       { return "" }

func (*spill) NewReader(file io.ReaderAt, size int64) (Reader, error) {
	return &spillReader{source: bufio.NewReader(io.NewSectionReader(file, 0, size))}, nil
}

type spillReader struct {
	source     *bufio.Reader
	key, value []byte
}

func (r *spillReader) Next(row *Row) error {
	length, err := binary.ReadUvarint(r.source)
	if err == nil {
		err = r.read(&r.key, length)
	}
	if err == nil {
		length, err = binary.ReadUvarint(r.source)
	}
	if err == nil {
		err = r.read(&r.value, max(length, 1)-1)
	}
	*row = Row{Key: r.key, Value: r.value, Deleted: length == 0}
	return err
}

func (r *spillReader) read(into *[]byte, length uint64) error {
	*into = append((*into)[:0], make([]byte, length)...)
	_, err := io.ReadFull(r.source, *into)
	return err
}

func (*spillReader) Close() error { return nil }
