package check

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

// A history file is this line, then events, each after its length as a varint.
const fileHeader = "tamp history 1\n"

const maxEventBytes = 1 << 30

// A Writer streams events to a history file. It is safe for concurrent use.
type Writer struct {
	mu  sync.Mutex
	out *bufio.Writer
	err error
}

// NewWriter starts a history file on w.
func NewWriter(w io.Writer) *Writer {
	out := bufio.NewWriterSize(w, 1<<16)
	_, err := out.WriteString(fileHeader)
	return &Writer{out: out, err: err}
}

// Add records an event. Flush reports any failure.
func (w *Writer) Add(e *Event) {
	data, err := e.MarshalVT()
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.out.Write(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(len(data))))
	}
	if err == nil {
		_, err = w.out.Write(data)
	}
	if w.err == nil {
		w.err = err
	}
}

// Flush writes out what is buffered, and returns the first failure since NewWriter.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.out.Flush()
	}
	return w.err
}

// ReadHistory passes each event of a history file to add. The error for a file that ends within an
// event wraps io.ErrUnexpectedEOF.
func ReadHistory(r io.Reader, add func(*Event)) error {
	in := bufio.NewReaderSize(r, 1<<16)
	if header, _ := in.Peek(len(fileHeader)); string(header) != fileHeader {
		return fmt.Errorf("not a history of this version: it starts with %q, not %q", header, fileHeader)
	}
	if _, err := in.Discard(len(fileHeader)); err != nil {
		return err
	}
	for n := 1; ; n++ {
		e, err := readEvent(in)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading event %d of the history: %w", n, err)
		}
		add(e)
	}
}

func readEvent(in *bufio.Reader) (*Event, error) {
	size, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if size > maxEventBytes {
		return nil, fmt.Errorf("its length, %d bytes, is over the limit", size)
	}
	// The buffer grows with what arrives, so a damaged length costs no memory.
	data, err := io.ReadAll(io.LimitReader(in, int64(size)))
	if err != nil {
		return nil, err
	}
	if uint64(len(data)) < size {
		return nil, io.ErrUnexpectedEOF
	}
	e := new(Event)
	return e, e.UnmarshalVT(data)
}
