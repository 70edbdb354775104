package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// A watchedStore tells of each check.
type watchedStore struct {
	*s3store.Store
	checked func(path string)
}

func (s watchedStore) At(*tampv1.Store) (worker.StoreMethods, error) { return s, nil }

func (s watchedStore) Sum(ctx context.Context, path string, limit int64) (int64, uint32, error) {
	s.checked(path)
	return s.Store.Sum(ctx, path, limit)
}

func TestWorkersCheckOnlyTheOutputsThatTheirCredentialsCover(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	location := storetest.Start(t).Store
	store, err := s3store.Open(location)
	check(t, err)
	t.Cleanup(store.Close)
	s := startSecured(t, 3, client.InitOptions{Shards: 3, Settings: &tampv1.Settings{Store: location, DeleteDelayMs: 1000, ShipEveryMs: 100}})
	s.createLimited("pool", tampv1.Role_ROLE_WORKER, "ours")
	_, err = s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: "ours", Format: "f", Policy: &tampv1.Policy{FanIn: 2}})
	check(t, err)

	output := strings.Repeat("x", s3store.MaxSmallCheckBytes+1)
	checksum, err := worker.Checksum(strings.NewReader(output))
	check(t, err)
	merge := worker.MergerFunc(func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		out := &tampv1.File{Path: task.Path(task.Table.GetName()), Bytes: uint64(len(output)), Rows: 2, Checksum: &checksum}
		return worker.Result{Files: []*tampv1.File{out}}, store.Put(ctx, out.Path, strings.NewReader(output), int64(len(output)))
	})
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	run := func(credential string, store worker.Store) {
		c := s.client(credential, s.addresses...)
		workers.Go(func() {
			config := worker.Config{Mergers: map[string]worker.Merger{"f": merge}, Store: store, Slots: 1, Logger: slog.New(slog.DiscardHandler)}
			if err := worker.Run(t.Context(), c, config); err != nil {
				t.Error(err)
			}
		})
	}
	run("worker", nil) // It only merges.
	start := func(credential, suffix string) (checks *atomic.Int32) {
		checks = new(atomic.Int32)
		run(credential, watchedStore{store, func(path string) {
			if checks.Add(1); !strings.HasSuffix(path, suffix) {
				t.Errorf("the credential %s got a check of %s", credential, path)
			}
		}})
		return checks
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	window := int64(0)
	mergeAndClear := func(table string) {
		ingest, err := s.root.BeginIngest(ctx, table)
		check(t, err)
		window++
		runs := make([]*tampv1.Run, 2)
		for i := range runs {
			runs[i] = &tampv1.Run{Window: window, Files: []*tampv1.File{{Path: ingest.Path(fmt.Sprint(i)), Bytes: 1, Rows: 1}}}
			check(t, store.Put(ctx, runs[i].Files[0].Path, strings.NewReader("a"), 1))
		}
		_, err = ingest.Commit(ctx, runs...)
		check(t, err)
		for cleared := false; !cleared; time.Sleep(50 * time.Millisecond) {
			info, err := s.root.GetTable(ctx, table)
			check(t, err)
			cleared = info.GetBytes()%uint64(len(output)) == 0 && info.GetGarbageFiles() == 0
		}
	}
	// Until a worker's offer has arrived, a coordinator checks by itself.
	for checks := start("pool", "-ours"); checks.Load() == 0; {
		mergeAndClear("ours")
	}
	mergeAndClear("t")
	for checks := start("worker", ""); checks.Load() == 0; {
		mergeAndClear("t")
	}
}
