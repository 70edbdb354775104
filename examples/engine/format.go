package main

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// kv is the engine's own format: lines of KEY=VALUE, sorted by key. A key alone is a tombstone.
// These few methods are all that Tamp's merge loop needs.
type kv struct{}

func (kv) Name() string                                  { return "kv" }
func (kv) Extension() string                             { return ".kv" }
func (kv) Codec(*tampv1.TableSpec) (format.Codec, error) { return kv{}, nil }

func (kv) NewReader(file io.ReaderAt, size int64) (format.Reader, error) {
	lines := bufio.NewScanner(io.NewSectionReader(file, 0, size))
	lines.Buffer(nil, int(size)+1) // A line may be as long as its file.
	return reader{lines}, nil
}

func (kv) NewWriter(file io.Writer) (format.Writer, error) {
	return &writer{out: bufio.NewWriter(file)}, nil
}

type reader struct{ lines *bufio.Scanner }

func (r reader) Next(row *format.Row) error {
	if !r.lines.Scan() {
		if err := r.lines.Err(); err != nil {
			return err
		}
		return io.EOF
	}
	key, value, hasValue := bytes.Cut(r.lines.Bytes(), []byte("="))
	*row = format.Row{Key: key, Value: value, Deleted: !hasValue}
	return nil
}

func (reader) Close() error { return nil }

type writer struct {
	out  *bufio.Writer
	size uint64
}

func (w *writer) Add(row *format.Row) error {
	if bytes.ContainsAny(row.Key, "=\r\n") || bytes.ContainsAny(row.Value, "\r\n") {
		return errors.New("the kv format holds no line breaks, and no '=' in a key")
	}
	line := append(w.out.AvailableBuffer(), row.Key...)
	if !row.Deleted {
		line = append(append(line, '='), row.Value...)
	}
	n, err := w.out.Write(append(line, '\n'))
	w.size += uint64(n)
	return err
}

func (w *writer) Size() uint64 { return w.size }
func (w *writer) Close() error { return w.out.Flush() }
