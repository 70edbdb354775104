package cli

import (
	"io"
	"io/fs"
)

// atomicWriteBytes is PIPE_BUF on Linux: a write of this size reaches a pipe whole or not at all.
const atomicWriteBytes = 4096

// An unfinishedLines buffers JSON Lines, and until it is flushed leaves its output in the middle of an
// object. So if the command fails or is killed, the next program in a pipe cannot take what it got for the whole.
type unfinishedLines struct {
	out     io.Writer
	pending []byte
	err     error
}

func (u *unfinishedLines) Write(p []byte) (int, error) {
	u.pending = append(u.pending, p...)
	rest := u.pending
	for len(rest) > atomicWriteBytes {
		n := withinLine(rest, atomicWriteBytes)
		if err := u.send(rest, n); err != nil {
			return 0, err
		}
		rest = rest[n:]
	}
	if len(rest) < len(u.pending) {
		u.pending = append(u.pending[:0], rest...)
	}
	return len(p), nil
}

// end writes the rest. After a failure it leaves the last object open, except on a terminal, where a person sees the error.
func (u *unfinishedLines) end(failed bool) error {
	if failed && !isTerminal(u.out) {
		u.pending = u.pending[:max(0, len(u.pending)-len("}\n"))]
	}
	return u.send(u.pending, len(u.pending))
}

// withinLine returns the last place, at or before n, at which text can end and leave an object open. At 0 the write before did.
func withinLine(text []byte, n int) int {
	for n > 0 && (text[n-1] == '\n' || n < len(text) && text[n] == '\n') {
		n--
	}
	return n
}

// send writes the first n bytes of text. A file that runs out of room may take only some, and is then cut back to the middle of an object.
func (u *unfinishedLines) send(text []byte, n int) error {
	if u.err != nil {
		return u.err
	}
	n, u.err = u.out.Write(text[:n])
	if file, ok := u.out.(truncatable); u.err != nil && ok && isRegularFile(file) {
		if end, err := file.Seek(0, io.SeekCurrent); err == nil && n > 0 {
			_ = file.Truncate(end - int64(n-withinLine(text, n))) // The write's error is reported anyway.
		}
	}
	return u.err
}

type truncatable interface {
	io.Seeker
	Truncate(size int64) error
}

func isRegularFile(stream any) bool {
	file, ok := stream.(interface{ Stat() (fs.FileInfo, error) })
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
