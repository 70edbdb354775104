package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrystone/tamp/internal/cli/rowfile"
)

// A cutChecker collects output, and tells whether put would accept it as it stands.
type cutChecker struct {
	got []byte
}

func (c *cutChecker) accepted() bool {
	return rowfile.Read(bytes.NewReader(c.got), rowfile.Options{}, func(*rowfile.Row) error { return nil }) == nil
}

func (c *cutChecker) Write(p []byte) (int, error) {
	c.got = append(c.got, p...)
	return len(p), nil
}

func TestPutRefusesTheOutputOfAScanThatEndedAnywhereButAtItsEnd(t *testing.T) {
	// Lines of 32 and 64 bytes end just where a buffer does.
	for padding := range 45 {
		for _, failed := range []bool{false, true} {
			out := &cutChecker{}
			lines, want := &unfinishedLines{out: out}, ""
			for i := range 300 {
				line := fmt.Sprintf(`{"key":"%03d","value":"%s"}`+"\n", i, strings.Repeat("}", padding))
				before := len(out.got)
				fmt.Fprint(lines, line)
				want += line
				if len(out.got) > before && out.accepted() {
					t.Fatalf("a scan that is killed after %d bytes looks whole", len(out.got))
				}
			}
			if err := lines.end(failed); err != nil || out.accepted() == failed || !failed && string(out.got) != want {
				t.Fatalf("failed is %v, and the output ends %q: %v", failed, out.got[len(out.got)-20:], err)
			}
		}
	}
}

// A cutFile takes only so many bytes, as on a full disk.
type cutFile struct {
	*os.File
	room int
}

func (c *cutFile) Write(p []byte) (int, error) {
	n, err := c.File.Write(p[:min(len(p), c.room)])
	if c.room -= n; n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, err
}

func TestPutRefusesADumpThatRanOutOfRoom(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dump")
	for _, room := range []int{63, 64, 65, 4096, 4159, 4160, 8192, 12_736, 12_799} {
		file, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		lines := &unfinishedLines{out: &cutFile{file, room}}
		for i := 0; i < 200 && err == nil; i++ {
			_, err = fmt.Fprintf(lines, `{"key":"%03d","value":"%s"}`+"\n", i, strings.Repeat("v", 39))
		}
		err = lines.end(err != nil)
		_ = file.Close()
		got, _ := os.ReadFile(path)
		if err == nil || (&cutChecker{got}).accepted() {
			t.Errorf("with room for %d bytes the scan gave %v, and left %d that put accepts", room, err, len(got))
		}
	}
}
