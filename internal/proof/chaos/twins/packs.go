package twins

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// flush commits two ingests whose files share a pack. Now and then the second is invalid, so that its file never commits.
func (h *history) flush(ctx context.Context, table string) error {
	var keys []string
	var parts []client.FlushPart
	for range 2 {
		ingest, err := h.client.BeginIngest(ctx, table)
		if err != nil {
			return err
		}
		defer ingest.Close()
		key, files, err := h.writeRow(ctx, ingest)
		if err != nil {
			return err
		}
		keys, parts = append(keys, key), append(parts, client.FlushPart{Ingest: ingest, Runs: []*tampv1.Run{{Files: files}}})
	}
	if rand.N(4) == 0 {
		parts[1].Runs[0].Files[0].MaxKey = []byte{0}
	}
	err := h.client.Flush(ctx, parts)
	for i, part := range parts {
		if part.Err == nil {
			h.ledger.acknowledge(keys[i], owedRow{h, time.Now(), part.Runs[0].GetFiles()[0].GetPath(), part.Ingest.GetStore()})
		}
	}
	return err
}

func (c Config) packs() tampv1.Packs {
	if c.Packs {
		return tampv1.Packs_PACKS_ON
	}
	return tampv1.Packs_PACKS_OFF
}
