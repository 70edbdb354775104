package encoders

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnEncoderTakesWhatItsPoolSaysAndALargeOneOnlyWhileItIsUsed(t *testing.T) {
	data, random := make([]byte, 2<<20), rand.New(rand.NewPCG(1, 1))
	for i := range data {
		data[i] = byte(random.IntN(8))
	}
	for level := zstd.SpeedFastest; level <= zstd.SpeedBestCompression; level++ {
		pool := NewPool(level, 1<<20)
		encoder, _ := zstd.NewWriter(nil, pool.options...)
		before := liveBytes()
		encoder.EncodeAll(data, nil)
		if took := liveBytes() - before; took > pool.Bytes+1<<20 {
			t.Errorf("level %v takes %d bytes, and its pool says %d", level, took, pool.Bytes)
		}
		if pool.put(encoder); pool.Bytes >= largeBytes && liveBytes()-before > 1<<20 {
			t.Errorf("an idle encoder of level %v outlasts a collection", level)
		}
		runtime.KeepAlive(pool)
	}
	runtime.KeepAlive(data)
}
