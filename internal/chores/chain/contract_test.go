package chain

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func TestMain(m *testing.M) {
	_ = os.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	_ = os.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	m.Run()
}

func TestTheEmbeddedStoreKeepsTheContract(t *testing.T) {
	t.Parallel()
	testContract(t, storetest.Start(t).Store)
}

func testContract(t *testing.T, config *tampv1.Store) {
	store := must(s3store.Open(config))
	defer store.Close()
	if err := CheckContract(t.Context(), chores.Machine{}, store, "tamp"); err != nil {
		t.Fatal(err)
	}
	if left := must(store.List(t.Context(), "tamp/", "")); len(left) > 0 {
		t.Errorf("the check left %v", left)
	}
	// Of two writers that each claim and then look, never do both pass.
	f := Folder{Env: chores.Machine{}, Store: store, Root: "tamp", ID: 1, Shard: 0}
	for turn := range uint64(50) {
		var errs [2]error
		var racers sync.WaitGroup
		for i := range errs {
			racers.Go(func() {
				claim := Claim(turn+1, uint64(i))
				if errs[i] = f.PutClaim(t.Context(), claim); errs[i] == nil {
					_, errs[i] = f.Look(t.Context(), Path{}, claim)
				}
			})
		}
		racers.Wait()
		if _, err := f.Look(t.Context(), Path{}, Claim(turn+1, 0)); errs[1] != nil || !errors.Is(err, ErrOvertaken) {
			t.Fatalf("in turn %d the higher claim gave %v, and the lower %v", turn+1, errs[1], err)
		}
	}
}

// A flawed store lists and reads through functions.
type flawed struct {
	*memstore.Store
	list   func(s *flawed, right []s3store.Entry, after string) []s3store.Entry
	noRead bool
	// What the listing before gave, and whether anything was deleted.
	before  []s3store.Entry
	deleted bool
}

func (s *flawed) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	right := must(s.Store.List(ctx, prefix, after))
	defer func() { s.before = right }()
	return s.list(s, slices.Clone(right), after), nil
}

func (s *flawed) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if s.noRead {
		return nil, fs.ErrNotExist
	}
	return s.Store.Get(ctx, path, offset, length)
}

func (s *flawed) Delete(ctx context.Context, paths []string) map[string]error {
	s.deleted = true
	return s.Store.Delete(ctx, paths)
}

func TestAStoreThatBreaksTheContractIsRefused(t *testing.T) {
	t.Parallel()
	type entries = []s3store.Entry
	for name, store := range map[string]*flawed{
		"its listings lag":   {list: func(s *flawed, _ entries, _ string) entries { return s.before }},
		"its reads lag":      {list: func(_ *flawed, right entries, _ string) entries { return right }, noRead: true},
		"it lists backwards": {list: func(_ *flawed, right entries, _ string) entries { slices.Reverse(right); return right }},
		"it lists from the start": {list: func(s *flawed, _ entries, _ string) entries {
			return must(s.Store.List(t.Context(), "", ""))
		}},
		"it stops at what was deleted": {list: func(s *flawed, right entries, _ string) entries {
			return slices.DeleteFunc(right, func(s3store.Entry) bool { return s.deleted })
		}},
	} {
		store.Store = memstore.New()
		if err := CheckContract(t.Context(), chores.Machine{}, store, "tamp"); !errors.Is(err, ErrContract) {
			t.Errorf("%s: %v", name, err)
		}
		if left := must(store.Store.List(t.Context(), "", "")); len(left) > 0 {
			t.Errorf("%s: the check left %v", name, left)
		}
	}
}
