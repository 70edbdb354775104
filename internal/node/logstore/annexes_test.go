package logstore

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnAnnexStaysWhileItIsInATrail(t *testing.T) {
	s := Snapshots{vfs.NewMem(), "shard-0"}
	a := s.Annexes()
	replace := func(old, file, after uint64, content string) {
		must(t, a.Save(file, after, strings.NewReader(content)))
		must(t, a.Release(old))
	}
	expect := func(file uint64, want string, files int) {
		t.Helper()
		var got strings.Builder
		err := a.Read(file, func(r io.Reader) error { _, err := io.Copy(&got, r); return err })
		if names, _ := s.fs.List(s.dir); got.String() != want || len(names) != files || errors.Is(err, errNoTrail) != (want == "") {
			t.Errorf("the trail is %q (%v), among %v", &got, err, names)
		}
	}
	replace(0, 0xf1<<56, 0, "a")
	replace(0xf1<<56, 2, 0xf1<<56, "b")
	replace(3, 3, 2, "unwanted")
	expect(2, "ab", 2)

	must(t, a.Save(4, 2, strings.NewReader("cut off by a restart")))
	a = s.Annexes()
	a.Hold(2)
	replace(2, 5, 2, "c")
	expect(5, "abc", 3)

	replace(5, 6, 0, "d")
	expect(6, "d", 1)
	replace(6, 7, 6, "e")
	must(t, s.fs.Remove(a.Whole(6).path))
	expect(7, "", 1)
	replace(7, 8, 7, "f")
	expect(8, "f", 1)
}
