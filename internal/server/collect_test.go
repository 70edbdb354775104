package server_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func TestARealStoreEndsUpWithExactlyTheLiveFilesAfterAFailover(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	ctx, config := t.Context(), storetest.Start(t).Store
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store, err := s3store.Open(config)
	check(err)
	defer store.Close()
	upload := func(path string, rows uint64) *tampv1.Run {
		check(store.Put(ctx, path, strings.NewReader("x"), 1))
		return &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: rows}}}
	}

	nodes := servertest.Start(t, 3, 1, 3, &tampv1.Settings{Store: config, DeleteDelayMs: 1000, LeaseMs: 3_600_000})
	n := nodes[0]
	_, err = n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f", Policy: &tampv1.Policy{FanIn: 2}}})
	check(err)
	ingest, err := n.BeginIngest(ctx, &tampv1.BeginIngestRequest{Table: "t"})
	check(err)
	_, err = n.Commit(ctx, &tampv1.CommitRequest{Token: ingest.Token, Runs: []*tampv1.Run{upload(ingest.Prefix+"a", 1), upload(ingest.Prefix+"b", 1)}})
	check(err)

	// The first attempt leaves an object and half an upload behind.
	poll := &tampv1.PollRequest{Formats: []string{"f"}}
	lost, err := n.Poll(ctx, poll)
	check(err)
	upload(lost.Prefix+"out", 2)
	transport, err := minio.DefaultTransport(false)
	check(err)
	transport.DisableKeepAlives = true
	core, err := minio.NewCore(strings.TrimPrefix(config.Endpoint, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(storetest.AccessKey, storetest.SecretKey, ""), Region: config.Region, Transport: transport,
	})
	check(err)
	_, err = core.NewMultipartUpload(ctx, config.Bucket, lost.Prefix+"big", minio.PutObjectOptions{})
	check(err)
	if uploads, err := store.ListMultiparts(ctx, lost.Prefix); len(uploads) != 1 {
		t.Fatal(uploads, err)
	}
	_, err = n.Release(ctx, &tampv1.ReleaseRequest{Token: lost.Token})
	check(err)
	won, err := n.Poll(ctx, poll)
	check(err)
	_, err = n.Commit(ctx, &tampv1.CommitRequest{Token: won.Token, Runs: []*tampv1.Run{upload(won.Prefix+"out", 2)}, InputsHash: won.Job.InputsHash()})
	check(err)

	var leader uint64
	n.Await(t, "a leader", func(s *tampv1.NodeStatus) bool { leader = s.Shards[0].Leader; return leader != 0 })
	nodes[leader-1].Stop()
	nodes[leader%3].Await(t, "a clean store", func(s *tampv1.NodeStatus) bool {
		objects, err := store.List(ctx, path.Dir(path.Dir(won.Prefix))+"/", "")
		check(err)
		uploads, err := store.ListMultiparts(ctx, "")
		check(err)
		return s.Shards[0].GarbageFiles == 0 && len(uploads) == 0 && slices.Equal(objects, []s3store.Entry{{Path: won.Prefix + "out", Bytes: 1}})
	})
}
