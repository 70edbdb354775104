package verify

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A spool keeps this much in memory.
const spoolBytes = 4 << 20

// A spool holds one version of a table's files, to be read several times. A large one is in a temporary file.
// It keeps its first error, and yields nothing after that.
type spool struct {
	file    *os.File
	written int64
	rest    bytes.Buffer
	err     error
}

// add keeps a file with the cell of its run.
func (s *spool) add(run *tampv1.Run, f *tampv1.File) {
	alone := &tampv1.Run{Partition: run.GetPartition(), Window: run.GetWindow(), WindowSeconds: run.GetWindowSeconds(), Files: []*tampv1.File{f}}
	_, err := protodelim.MarshalTo(&s.rest, alone)
	if s.fail(err); s.rest.Len() < spoolBytes || s.err != nil {
		return
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "tamp-verify-"); err != nil {
			s.fail(err)
			return
		}
		s.fail(os.Remove(s.file.Name())) // Then no exit can leave it behind.
	}
	n, err := s.rest.WriteTo(s.file)
	s.written += n
	s.fail(err)
}

func (s *spool) fail(err error) {
	if err != nil {
		s.err = cmp.Or(s.err, fmt.Errorf("keeping the list of its files in a temporary file (TMPDIR says where): %w", err))
	}
}

// runs yields one for each file.
func (s *spool) runs(yield func(*tampv1.Run) bool) {
	from := bufio.NewReader(io.MultiReader(io.NewSectionReader(s.file, 0, s.written), bytes.NewReader(s.rest.Bytes())))
	for s.err == nil {
		run := &tampv1.Run{}
		switch err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(from, run); {
		case errors.Is(err, io.EOF):
			return
		case err != nil:
			s.fail(err)
		case !yield(run):
			return
		}
	}
}

func (s *spool) sizes(yield func(string, uint64) bool) {
	s.runs(func(run *tampv1.Run) bool { return yield(run.Files[0].GetPath(), run.Files[0].GetBytes()) })
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // It has been read.
	}
}
