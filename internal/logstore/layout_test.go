package logstore

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkLayouts compares places for the state record, and Pebble's default options with ours, at 50 MB/s.
func BenchmarkLayouts(b *testing.B) {
	for _, name := range []string{"default-fixed", "tuned-fixed", "default-trailing", "tuned-trailing"} {
		b.Run(name, func(b *testing.B) {
			options := pebbleOptions(vfs.Default, nil)
			if name[0] == 'd' {
				options = &pebble.Options{Logger: pebbleLogger{}, FormatMajorVersion: pebble.FormatWALSyncChunks}
			}
			db, err := pebble.Open(b.TempDir(), options)
			must(b, err)
			data := make([]byte, 100_000)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			var took []time.Duration
			start := time.Now()
			for index := uint64(1); b.Loop(); index++ {
				time.Sleep(time.Until(start.Add(time.Duration(index) * 2 * time.Millisecond)))
				begun, batch, state := time.Now(), db.NewBatch(), key(index, stateRecord)
				if name[len(name)-1] == 'd' {
					state = []byte("state")
				}
				if index%2500 == 0 {
					must(b, batch.DeleteRange(key(0, entryRecord), key(index-100, stateRecord), nil))
				}
				must(b, batch.Set(key(index, entryRecord), data, nil))
				must(b, batch.Set(state, data[:80], nil))
				must(b, batch.Commit(pebble.Sync))
				must(b, batch.Close())
				took = append(took, time.Since(begun))
			}
			slices.Sort(took)
			for unit, rank := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p99.9-ms": 999, "max-ms": 1000} {
				b.ReportMetric(took[(len(took)-1)*rank/1000].Seconds()*1000, unit)
			}
			total := db.Metrics().Total()
			b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(len(took)*len(data)), "disk-bytes/byte")
			must(b, db.Close())
		})
	}
}
