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

// BenchmarkLargeObject puts and gets 64 MiB, and reports this process's CPU.
func BenchmarkLargeObject(b *testing.B) {
	s, err := Open(storetest.Start(b).Store, WithKeys(storetest.AccessKey, storetest.SecretKey))
	if err != nil {
		b.Fatal(err)
	}
	data := randomBytes(64 << 20)
	for _, step := range []struct {
		name string
		do   func() error
	}{
		{"put", func() error { return put(b.Context(), s, "a", data) }},
		{"get", func() error {
			body, _ := s.Get(b.Context(), "a", 0, int64(len(data)))
			_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, body, make([]byte, 1<<20))
			return err
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			before := cpuTime()
			for b.Loop() {
				if err := step.do(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64((cpuTime()-before).Milliseconds())/float64(b.N), "cpu-ms/op")
		})
	}
}
