package server_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestAGoWritersReplayIsToldFromOtherValuesWithItsChecksum(t *testing.T) {
	t.Parallel()
	c := startSecured(t, 1, client.InitOptions{Shards: 1, Replicas: 1}).root
	upload := func(value string, streamed bool) (*client.Ingest, []*tampv1.Run) {
		data := append(binary.LittleEndian.AppendUint32([]byte(value), crc32.Checksum([]byte(value), crc32.MakeTable(crc32.Castagnoli))), "magic"...)
		ingest, err := c.BeginIngest(t.Context(), "t")
		check(t, err)
		var file *tampv1.File
		if task := worker.NewTask(ingest.Lease.Lease, &memstore.Store{}, ingest); streamed {
			out := task.Create("0")
			_, _ = out.Write(data)
			file, err = out.Finish(t.Context())
		} else {
			file, err = task.Upload(t.Context(), "1", bytes.NewReader(data), int64(len(data)))
		}
		check(t, err)
		file.Rows = 1
		return ingest, []*tampv1.Run{{Files: []*tampv1.File{file}}}
	}
	ingest, runs := upload("one", true)
	check(t, c.Flush(t.Context(), []client.FlushPart{{Ingest: ingest, Runs: runs, Producer: "p", Sequence: 1}}))
	for value, want := range map[string]tampv1.VerdictKind{"one": tampv1.VerdictKind_VERDICT_KIND_DUPLICATE, "two": tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED} {
		for _, streamed := range []bool{false, true} {
			ingest, runs := upload(value, streamed)
			if _, err := ingest.CommitSequence(t.Context(), "p", 1, runs...); !client.IsVerdict(err, want) {
				t.Errorf("%q heard %v", value, err)
			}
		}
	}
}
