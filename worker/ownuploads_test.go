package worker_test

import (
	"context"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type copyingStore struct{ *store }

func (copyingStore) Settle(_ context.Context, path string, _ int64) (string, error) {
	return path + "-copy", nil
}

func TestAMergersOwnUploadIsCommittedAsACopy(t *testing.T) {
	merge := func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		result, err := copyInput(ctx, task)
		result.Files = append(result.Files, &tampv1.File{Path: task.Path("own"), Bytes: 1})
		return result, err
	}
	script(t, 1, copyingStore{&store{input: "hello"}}, merge, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Grant(1))
		files := r.Expect("commit poll").Calls[0].GetCommit().GetRuns()[0].GetFiles()
		if files[0].GetPath() != "t/1-out" || files[1].GetPath() != "t/1-own-copy" {
			t.Errorf("committed %v", files)
		}
	})
}
