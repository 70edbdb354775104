package rowfile

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// recordBytesMax bounds one record, so that a quote that is never closed cannot fill the memory.
	recordBytesMax = 256 << 20
	// headBytes is how much of the input is looked at to tell its kind and to find its heading.
	headBytes = 1 << 20
)

// A source feeds a parser with UTF-8, and remembers the text that the parser has read and not yet
// accounted for. That gives each record's line, and its bytes as they were typed.
type source struct {
	text      *bufio.Reader
	fromUTF16 bool
	// lineEnd is '\r' in a file whose lines end in that alone. The parser gets '\n' in its place.
	lineEnd byte
	// pending[start:] is the text from offset on, and begins on line.
	pending []byte
	start   int
	offset  int64
	line    int
}

// newSource also returns the input's first bytes, which are valid until the first read.
func newSource(r io.Reader) (s *source, head []byte, err error) {
	raw := bufio.NewReader(r)
	mark, err := peek(raw, 2)
	if err != nil {
		return nil, nil, err
	}
	s = &source{
		text:      bufio.NewReaderSize(transform.NewReader(raw, unicode.BOMOverride(transform.Nop)), headBytes),
		fromUTF16: string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff",
		lineEnd:   '\n',
		line:      1,
	}
	if head, err = peek(s.text, headBytes); err != nil {
		return nil, nil, err
	}
	if i := bytes.IndexAny(head, "\r\n"); i >= 0 && head[i] == '\r' && !bytes.HasPrefix(head[i:], []byte("\r\n")) {
		s.lineEnd = '\r' // Excel's "CSV (Macintosh)".
	}
	return s, head, nil
}

func peek(r *bufio.Reader, n int) ([]byte, error) {
	data, err := r.Peek(n)
	if err == io.EOF {
		err = nil
	}
	return data, err
}

func (s *source) Read(p []byte) (int, error) {
	if len(s.pending)-s.start > recordBytesMax {
		return 0, fmt.Errorf("the row is over %d MiB long; a quote may be left open", recordBytesMax>>20)
	}
	if s.start > 0 {
		s.pending, s.start = append(s.pending[:0], s.pending[s.start:]...), 0
	}
	n, err := s.text.Read(p)
	s.pending = append(s.pending, p[:n]...)
	if s.lineEnd == '\r' {
		for i, b := range p[:n] {
			if b == '\r' {
				p[i] = '\n'
			}
		}
	}
	return n, err
}

// skip passes over text that the parser is not to see. It comes before the first read.
func (s *source) skip(n, lines int) {
	_, _ = s.text.Discard(n) // They were peeked at, so they are in the buffer.
	s.line += lines
}

// nextLine returns the line on which the next record begins, given what may stand between records.
func (s *source) nextLine(between string) int {
	rest := s.pending[s.start:]
	return s.line + bytes.Count(rest[:len(rest)-len(bytes.TrimLeft(rest, between))], []byte{s.lineEnd})
}

// take returns the text up to an offset in what the parser has read, without what stands between
// records, and the line on which it begins. The text is valid until the next read.
func (s *source) take(offset int64, between string) (text []byte, line int, err error) {
	line = s.nextLine(between)
	text = s.pending[s.start : s.start+int(offset-s.offset)]
	s.start, s.offset, s.line = s.start+len(text), offset, s.line+bytes.Count(text, []byte{s.lineEnd})
	switch {
	case !utf8.Valid(text):
		err = fmt.Errorf("line %d is not UTF-8; save the file as UTF-8", line)
	case s.fromUTF16 && bytes.ContainsRune(text, utf8.RuneError):
		// The decoder puts this for every damaged character, so keys that differed could now be equal.
		err = fmt.Errorf("line %d has U+FFFD or is not valid UTF-16; save the file as UTF-8", line)
	}
	return bytes.TrimLeft(text, between), line, err
}
