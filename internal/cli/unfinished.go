package cli

import "io"

// atomicWriteBytes is PIPE_BUF on Linux: a write of this size reaches a pipe whole or not at all.
const atomicWriteBytes = 4096

// An unfinishedLines buffers JSON Lines, and until it is flushed leaves its output in the middle of an
// object. So if the command fails or is killed, the next program in a pipe cannot take what it got for the whole.
type unfinishedLines struct {
	out     io.Writer
	pending []byte
}

func (u *unfinishedLines) Write(p []byte) (int, error) {
	u.pending = append(u.pending, p...)
	rest := u.pending
	for len(rest) > atomicWriteBytes {
		n := atomicWriteBytes
		for rest[n] == '\n' || rest[n-1] == '\n' {
			n--
		}
		if _, err := u.out.Write(rest[:n]); err != nil {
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
	_, err := u.out.Write(u.pending)
	return err
}
