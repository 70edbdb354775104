package heap

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestGrowthSuitsTheHeapsSize(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for live, want := range map[uint64]int{0: 6400, 16 * mib: 1600, gib: 100, 4 * gib: 50, 10 * gib: 30} {
		if got := percent(live, CoordinatorGrowthBytes); got != want {
			t.Errorf("a heap of %d MiB grows by %d%%, want %d%%", live/mib, got, want)
		}
	}
	if got := percent(WorkerGrowthBytes, WorkerGrowthBytes); got != 100 {
		t.Errorf("a worker with large merges grows by %d%%, and not by Go's own 100%%", got)
	}
}

func TestAQuietProcessGrowsLess(t *testing.T) {
	const mib = 1 << 20
	for perSecond, want := range map[uint64]uint64{mib: 32 * mib, 10 * mib: 100 * mib, 500 * mib: CoordinatorGrowthBytes} {
		if got := leastGrowth(8*perSecond, 8*time.Second, CoordinatorGrowthBytes); got != want {
			t.Errorf("at %d MiB a second the heap grows by %d MiB, want %d", perSecond/mib, got/mib, want/mib)
		}
	}
}

func TestCollectorIsRetunedAsTheHeapGrows(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer Tune(CoordinatorGrowthBytes)()
	ballast := make([]byte, CoordinatorGrowthBytes/2)
	defer runtime.KeepAlive(ballast)
	sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(time.Millisecond) {
		runtime.GC()
		if metrics.Read(sample); 100 < sample[0].Value.Uint64() && sample[0].Value.Uint64() <= 200 {
			return
		}
	}
	t.Errorf("the percentage is %d, which does not suit the ballast", sample[0].Value.Uint64())
}
