package fileset

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
)

func TestExactlyTheFilesNotFoundAtTheirSizesAreLeft(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var s Set
	files := map[string]uint64{}
	for i := range 20_000 {
		path := fmt.Sprint("folder/", i)
		files[path] = random.Uint64N(3)
		s.Add(path, files[path])
		s.Add(path, files[path])
	}
	left := maps.Clone(files)
	for i := range 30_000 {
		path, bytes := fmt.Sprint("folder/", i), random.Uint64N(3)
		size, added := files[path]
		if s.Tick(path, bytes); s.Has(path, bytes) != (added && size == bytes) {
			t.Fatalf("it is wrong about %s at %d bytes", path, bytes)
		}
		if size == bytes {
			delete(left, path)
		}
	}
	files["stranger"] = 1
	if got := maps.Collect(s.Unticked(maps.All(files))); !maps.Equal(got, left) || s.Len() != 20_000 {
		t.Errorf("%d of %d files are left, not %d", len(got), s.Len(), len(left))
	}
}
