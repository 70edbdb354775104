package verify

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const spooledFiles = 3 * spoolBytes / 1000

func filledSpool(t *testing.T, folder string) *spool {
	t.Setenv("TMPDIR", folder)
	s := &spool{}
	t.Cleanup(s.close)
	for i := range spooledFiles {
		s.add(nil, &tampv1.File{Path: fmt.Sprint(i), Blob: make([]byte, 1000)})
	}
	return s
}

func TestALargeSpoolYieldsEveryFileEachTime(t *testing.T) {
	s := filledSpool(t, t.TempDir())
	for range 2 {
		n := 0
		for path := range s.sizes {
			if n++; path != fmt.Sprint(n-1) {
				t.Fatalf("file %d is %s", n-1, path)
			}
		}
		if n != spooledFiles || s.err != nil || s.rest.Len() > spoolBytes {
			t.Fatalf("it gave %d files, and holds %d bytes: %v", n, s.rest.Len(), s.err)
		}
	}
}

func TestASpoolSaysWhyItCannotHoldAll(t *testing.T) {
	if s := filledSpool(t, filepath.Join(t.TempDir(), "absent")); !strings.Contains(fmt.Sprint(s.err), "TMPDIR") {
		t.Error(s.err)
	}
}
