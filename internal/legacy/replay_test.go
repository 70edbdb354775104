package legacy

import (
	"archive/zip"
	"bufio"
	"bytes"
	"crypto/sha256"
	"io/fs"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func savedState(t *testing.T, s *State) []byte {
	var b bytes.Buffer
	_, err := s.Freeze().WriteTo(&b)
	must(t, err)
	return b.Bytes()
}

func converted(t *testing.T, s *State) []byte {
	c, err := s.Convert()
	must(t, err)
	must(t, c.Reader().Check())
	var b bytes.Buffer
	_, err = c.Storage().Freeze().WriteTo(&b)
	must(t, err)
	if b.Bytes()[0] != catalog.SnapshotVersion {
		t.Fatal("the converted state is not saved at level 3")
	}
	return b.Bytes()
}

// The catalog of 9b995ff wrote these logs, from its scripts and its random commands. Each file has the level of its
// genesis, and then pairs of items: an entry, and nothing or the start of the SHA-256 of the snapshot after it.
func TestOldLogsMakeTheStatesThatTheirReleaseMade(t *testing.T) {
	logs, err := zip.OpenReader("testdata/logs.zip")
	must(t, err)
	t.Cleanup(func() { must(t, logs.Close()) })
	for _, file := range logs.File {
		t.Run(file.Name, func(t *testing.T) {
			t.Parallel()
			data, err := fs.ReadFile(logs, file.Name)
			must(t, err)
			genesis := &tampv1.Genesis{Incarnation: 1, Level: uint32(data[0])}
			steady, restarted, r := New(genesis, 0), New(genesis, 0), &rewriter{from: bufio.NewReaderSize(bytes.NewReader(data[1:]), len(data))}
			for i := 0; i == 0 || r.from.Buffered() > 0; i++ {
				entry, sum := slices.Clone(r.next()), r.next()
				must(t, r.err)
				must(t, steady.Replay(entry))
				must(t, restarted.Replay(entry))
				if len(sum) == 0 {
					continue
				}
				if got := sha256.Sum256(savedState(t, steady)); !bytes.HasPrefix(got[:], sum) {
					t.Fatalf("entry %d makes another state", i)
				}
				if !bytes.Equal(converted(t, steady), converted(t, restarted)) {
					t.Fatalf("after entry %d, a replica that has restarted converts to another state", i)
				}
				restarted, err = Decode(bufio.NewReader(bytes.NewReader(savedState(t, restarted))))
				must(t, err)
			}
		})
	}
}
