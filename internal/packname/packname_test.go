package packname

import (
	"context"
	"io"
	"io/fs"
	"strings"
	"testing"
)

var example = File{
	Pack:   Pack{Shard: 3, First: 17, Last: 40, Files: 3, Bytes: 12, Serial: 99},
	Number: 1, Offset: 3, Bytes: 5, Plain: "0.sst",
}

const examplePath, examplePack = "a/b/0000beef/259/r17-~3-17-23-3-12-99~1-3-5~0.sst", "a/b/0000beef/packs/3-17-23-3-12-99"

func TestStoredNamesKeepTheirForm(t *testing.T) {
	pack := example.Pack
	pack.Incarnation = 0xbeef
	if path := "a/b/0000beef/259/r17-" + example.Name(); path != examplePath || pack.Path("a/b") != examplePack {
		t.Fatalf("the file is %s, and its pack %s", path, pack.Path("a/b"))
	}
	if got, ok := ParsePath("a/b", examplePack); !ok || got != pack || !strings.HasPrefix(examplePack, Prefix("a/b", 0xbeef, 3)) {
		t.Errorf("the pack reads as %+v, %v", got, ok)
	}
	if got, ok := Locate(examplePath); !ok || got != (Range{examplePack, 3, 5, int64(pack.Bytes)}) {
		t.Errorf("the file lies at %+v, %v", got, ok)
	}
}

func TestOtherNamesAreNotPacked(t *testing.T) {
	for _, name := range []string{
		"0.sst", "~0.sst", "~3-17-23-3-12-99~1-3-5~", "~3-17-23-3-12-99~1-3-5~a~b", "~3-017-23-3-12-99~1-3-5~x", "~3-+17-23-3-12-99~1-3-5~x",
		"~3-17-23-3-12-99~3-3-5~x", "~3-17-23-3-12-99~1-8-5~x", "~3-17-23-3-12-99~1-3-0~x", "~3-17-65537-3-12-99~1-3-5~x", "~3-0-23-3-12-99~1-3-5~x",
		"~3-17-23-257-999-99~1-3-5~x", "~3-17-23-3-1048577-99~1-3-5~x", "~3-17-23-3-1048576-99~1-3-262145~x", "~3-17-23-3-12-4294967296~1-3-5~x",
		"~3-17-23-3-12-99~1-18446744073709551615-5~x", "~3-17-23-3-12~1-3-5~x", "~3-17-23-3-12-99-1~1-3-5~x",
	} {
		if IsPacked("tamp/0000beef/259/r17-" + name) {
			t.Errorf("%s passes for a packed file", name)
		}
	}
}

type oneObject string

func (o oneObject) Get(_ context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if path != examplePack {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(io.NewSectionReader(strings.NewReader(string(o)), offset, length)), nil
}

func TestAReadEndsWithItsFile(t *testing.T) {
	for _, c := range []struct {
		offset, length int64
		want           string
	}{{0, 5, "BBBBb"}, {0, 6, "BBBBb"}, {4, 1 << 62, "b"}, {5, 1, ""}, {9, 1, ""}} {
		body, err := Get(t.Context(), oneObject("aaaBBBBbcccc"), examplePath, c.offset, c.length)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(body); string(got) != c.want {
			t.Errorf("%d bytes at %d are %q, not %q", c.length, c.offset, got, c.want)
		}
	}
}

func FuzzNames(f *testing.F) {
	f.Add(example.Name())
	f.Add(examplePath)
	f.Add(examplePack)
	f.Fuzz(func(t *testing.T, text string) {
		if file, ok := ParseName(text); ok && file.Name() != text {
			t.Errorf("%q reads as %q", text, file.Name())
		}
		if pack, ok := ParsePath("a/b", text); ok && pack.Last < pack.First {
			t.Errorf("%q reads as %+v", text, pack)
		}
		if r, ok := Locate(text); ok && (r.Offset < 0 || r.Bytes <= 0 || r.Offset+r.Bytes > MaxBytes || IsPacked(r.Object)) {
			t.Errorf("%q lies at %+v", text, r)
		}
	})
}
