package worker

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// onePack is a store that notes the length of each read, and can spoil a read of the whole.
type onePack struct {
	Store
	data    []byte
	whole   func([]byte) ([]byte, error)
	mu      sync.Mutex
	lengths []int64
}

func (s *onePack) Get(_ context.Context, _ string, offset, length int64) (_ io.ReadCloser, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lengths = append(s.lengths, length)
	data := slices.Clone(s.data[offset:][:length])
	if len(data) == len(s.data) && s.whole != nil {
		data, err = s.whole(data)
	}
	return io.NopCloser(bytes.NewReader(data)), err
}

func TestJobsThatNeedOnePackShareARead(t *testing.T) {
	for name, c := range map[string]struct {
		jobs, packBytes int
		whole           func([]byte) ([]byte, error)
		want            []int64
	}{
		"three jobs":     {3, 100, nil, []int64{100}},
		"one job":        {1, 100, nil, []int64{10}},
		"a large pack":   {2, 100_000, nil, []int64{10, 10}},
		"a failed read":  {2, 100, func([]byte) ([]byte, error) { return nil, errors.New("down") }, []int64{100, 10, 10}},
		"a short read":   {2, 100, func(b []byte) ([]byte, error) { return b[:15], nil }, []int64{100, 10, 10}},
		"a flipped byte": {2, 100, func(b []byte) ([]byte, error) { b[12]++; return b, nil }, []int64{100, 10}},
	} {
		t.Run(name, func(t *testing.T) {
			store := &onePack{data: make([]byte, c.packBytes), whole: c.whole}
			for i := range store.data {
				store.data[i] = byte(i)
			}
			var packs sharedPacks
			var tasks []*Task
			for i := range uint32(c.jobs) {
				sum, _ := Checksum(bytes.NewReader(store.data[10*i:][:10]))
				f := packname.File{Pack: packname.Pack{First: 1, Last: 1, Files: 5, Bytes: uint32(c.packBytes)}, Number: i, Offset: 10 * i, Bytes: 10, Plain: "0"}
				job := &tampv1.Job{Inputs: []*tampv1.Run{{Files: []*tampv1.File{{Path: "root/1/2/a1-" + f.Name(), Bytes: 10, Checksum: &sum}}}}}
				tasks = append(tasks, &Task{Job: job, store: store, packed: packs.enter(job)})
			}
			var jobs sync.WaitGroup
			for i, task := range tasks {
				jobs.Go(func() {
					defer packs.leave(task.packed)
					got, err := io.ReadAll(task.ReaderAt(t.Context(), task.Job.GetInputs()[0].GetFiles()[0]))
					if err != nil || !bytes.Equal(got, store.data[10*i:][:10]) {
						t.Errorf("job %d read %v: %v", i, got, err)
					}
				})
			}
			jobs.Wait()
			if !slices.Equal(store.lengths, c.want) || packs.bytes != 0 || len(packs.byPath) != 0 {
				t.Errorf("the reads were of %v bytes, want %v; %d bytes of %d packs are left", store.lengths, c.want, packs.bytes, len(packs.byPath))
			}
		})
	}
}
