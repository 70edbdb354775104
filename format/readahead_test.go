package format

import (
	"context"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// namesStore has an object for every path but "lost", which holds that path.
type namesStore struct {
	worker.Store
	gets atomic.Int64
}

func (s *namesStore) Get(_ context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	s.gets.Add(1)
	if path == "lost" {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(io.NewSectionReader(strings.NewReader(path), offset, length)), nil
}

func TestReadingAheadGivesWhatTheStoreWould(t *testing.T) {
	run := &tampv1.Run{}
	for i := range 200 {
		path := "file-" + strconv.Itoa(i)
		run.Files = append(run.Files, &tampv1.File{Path: path, Bytes: uint64(len(path))})
	}
	read := func(store worker.Store, path string, offset, length int) (string, error) {
		body, err := store.Get(t.Context(), path, int64(offset), int64(length))
		if err != nil {
			return "", err
		}
		defer body.Close()
		content, err := io.ReadAll(body)
		return string(content), err
	}
	check := func(store worker.Store, path string, offset int) {
		t.Helper()
		if got, err := read(store, path, offset, len(path)-offset); err != nil || got != path[offset:] {
			t.Fatalf("%s from %d gave %q, %v", path, offset, got, err)
		}
	}

	store := &namesStore{}
	ahead := newReadAhead(store, []*tampv1.Run{run})
	for _, file := range run.Files {
		check(ahead, file.Path, 3)
		check(ahead, file.Path, 0)
	}
	if gets := store.gets.Load(); gets != 200 || len(ahead.fetches) > 2*filesAhead {
		t.Errorf("200 files in order took %d requests, and %d are still held", gets, len(ahead.fetches))
	}

	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		ahead = newReadAhead(store, []*tampv1.Run{run})
		for at := 10; at < 190; at += random.IntN(30) {
			check(ahead, run.Files[at-random.IntN(10)].Path, random.IntN(5))
		}
	}

	ahead = newReadAhead(store, []*tampv1.Run{{Files: []*tampv1.File{{Path: "short", Bytes: 9}, {Path: "lost", Bytes: 4}}}})
	if got, err := read(ahead, "short", 0, 9); got != "short" || err != nil {
		t.Errorf("an object that ends early gave %q, %v", got, err)
	}
	if _, err := read(ahead, "lost", 0, 4); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a lost object gave %v", err)
	}
}

type summingStore struct{ namesStore }

func (*summingStore) Checksum(context.Context, string) (hash.Hash, []byte, error) {
	return crc32.NewIEEE(), []byte("else"), nil
}

func TestAScanChecksAFileAgainstTheStoresChecksum(t *testing.T) {
	file := &tampv1.File{Path: "imported", Bytes: 8}
	task := worker.NewTask(&tampv1.Lease{}, newReadAhead(&summingStore{}, []*tampv1.Run{{Files: []*tampv1.File{file}}}), nil)
	body, err := task.Open(t.Context(), file)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(body); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a damaged file gave %v", err)
	}
}
