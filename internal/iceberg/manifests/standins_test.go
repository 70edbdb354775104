package manifests

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A fakeCopier finds a fault in each file whose path ends with 1. A copy holds that path.
type fakeCopier struct {
	*model
	checks, copies        atomic.Int64
	checkFails, copyFails error
	thorough              bool
}

func (c *fakeCopier) Check(_ context.Context, file *tampv1.File) (Fault, error) {
	if c.checks.Add(1); strings.HasSuffix(file.Path, "1") {
		return LacksField, c.checkFails
	}
	return NoFault, nil
}

func (c *fakeCopier) Copy(_ context.Context, file *tampv1.File, path string) (*tampv1.File, error) {
	if c.copies.Add(1); c.copyFails != nil {
		return nil, c.copyFails
	}
	c.store.SetObject(path, []byte(file.Path))
	return &tampv1.File{Path: path, Bytes: uint64(len(file.Path))}, nil
}

// show returns the files whose rows an engine would read.
func (c *fakeCopier) show(standIns *StandIns) (paths []string, wrong error) {
	c.Helper()
	c.must(c.follow())
	shown, err := standIns.Show(c.Context(), c.bucket, c, c.snapshot, c.now, c.thorough)
	c.must(err)
	c.must(c.bucket.Plan(c.Context(), Scan{Root: "root", Table: &tampv1.Table{Id: 1}, Shape: c.shape, Snapshot: shown.ID}, func(f File) error {
		path := strings.TrimPrefix(f.Address, c.bucket.Address(""))
		if original := c.store.Object(path); int64(len(original)) == f.Bytes {
			path = string(original)
		} else if strings.HasSuffix(path, "1") {
			wrong = errors.New("an engine gets a file that it would misread")
		}
		paths = append(paths, path)
		return nil
	}))
	return paths, wrong
}

func TestStandInsAreSharedUntilTheirEditionEnds(t *testing.T) {
	c := &fakeCopier{model: newModel(t, 0)}
	var standIns *StandIns
	var wanted []string
	for i := range 40 {
		c.add(i, i)
		wanted, standIns = append(wanted, c.runs[i].Files[0].Path), standIns.In(c.edition, c.shape)
		got, wrong := c.show(standIns)
		if c.must(wrong); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(wanted))) {
			t.Fatalf("an engine reads %v", got)
		}
		if i%2 == 1 {
			c.pass(use / 4)
		}
	}
	// Each copy serves at least four of these loads.
	if c.checks.Load() != 40 || c.copies.Load() > 10+8+5+3 {
		t.Errorf("40 files took %d checks and %d copies", c.checks.Load(), c.copies.Load())
	}
}

func TestAFileThatComesBackGetsItsStandIn(t *testing.T) {
	for _, c := range []*fakeCopier{{checkFails: ErrUnread}, {copyFails: ErrUnread}} {
		c.model = newModel(t, 0)
		c.add(0, 0)
		standIns := (*StandIns)(nil).In(c.edition, c.shape)
		if paths, _ := c.show(standIns); len(paths) != 1 {
			t.Errorf("while a file is missing, engines get %v", paths)
		}
		c.checkFails, c.copyFails = nil, nil
		_, wrong := c.show(standIns)
		c.must(wrong)
	}
}

func TestAThoroughLoadOfALargeTableShowsNoFileThatIsMisread(t *testing.T) {
	for files, bytes := range map[int]uint64{2: MaxStandInBytes, MaxCheckedFiles + 1: 10} {
		c := &fakeCopier{model: newModel(t, 0)}
		for i := range files {
			c.add(i, 0)
		}
		c.runs[0].Files[0].Bytes = bytes
		standIns := (*StandIns)(nil).In(c.edition, c.shape)
		if _, wrong := c.show(standIns); wrong == nil {
			t.Errorf("a load of %d files that need not be thorough waited for stand-ins", files)
		}
		c.thorough = true
		paths, wrong := c.show(standIns)
		c.must(wrong)
		barred := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !strings.HasSuffix(path, barredName) })
		if len(paths) != files || len(barred) != int(bytes/MaxStandInBytes) {
			t.Errorf("of %d files, an engine gets %d, and these are barred: %v", files, len(paths), barred)
		}
	}
}
