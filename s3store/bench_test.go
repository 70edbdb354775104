package s3store

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

// BenchmarkSmallJob gets ten objects of 5 KB in turn and puts one of 32 KB, and reports this process's CPU.
func BenchmarkSmallJob(b *testing.B) {
	s, err := Open(storetest.Start(b).Store, WithKeys(storetest.AccessKey, storetest.SecretKey))
	if err != nil {
		b.Fatal(err)
	}
	input, output := randomBytes(5000), randomBytes(32_000)
	if err := put(b.Context(), s, "input", input); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	before := cpuTime()
	for b.Loop() {
		for range 10 {
			body, _ := s.Get(b.Context(), "input", 0, int64(len(input)))
			if _, err := io.ReadFull(body, input); err != nil {
				b.Fatal(err)
			}
		}
		if err := put(b.Context(), s, "output", output); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-µs/job")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
