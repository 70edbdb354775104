package check

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// burst writes a history of jobs of 10 inputs at 500 a second, half of them on one table, with a
// listing after every 50. Each table keeps its outputs, so listings grow.
func burst(tb testing.TB, jobs int) []byte {
	tb.Helper()
	var file bytes.Buffer
	w := NewWriter(&file)
	root := newScript(w.Add)
	tables, live := make([]script, 101), make([][]*tampv1.Run, 101)
	for i := range tables {
		tables[i] = script{add: w.Add, callTime: 100 * time.Microsecond, id: uint64(i), spec: &tampv1.TableSpec{Name: fmt.Sprint(i)}}
	}
	for job := range jobs {
		i := job % 2 * (1 + job/2%100)
		s := &tables[i]
		s.now, s.counter = time.Duration(job)*2*time.Millisecond, root.counter
		l := s.begin()
		inputs := make([]*tampv1.Run, 10)
		for j := range inputs {
			inputs[j] = s.file(l, 1)
		}
		s.commit(l, committed, inputs...)
		live[i] = append(live[i], s.merge(inputs...))
		if job%50 == 1 || job%5000 == 0 {
			s.list(live[i]...)
		}
		root.counter = s.counter
	}
	if err := w.Flush(); err != nil {
		tb.Fatal(err)
	}
	return file.Bytes()
}

func checkFile(file []byte) (*Report, error) {
	c := New()
	err := ReadHistory(bytes.NewReader(file), c.Add)
	return c.Finish(), err
}

func TestHistoryFileRoundTrips(t *testing.T) {
	file := burst(t, 2000)
	report, err := checkFile(file)
	if err != nil || report.Err() != nil || report.Acknowledged != 4000 || report.Verified["listings"] != 41 {
		t.Errorf("got %+v, %v", report, err)
	}
	if _, err := checkFile(file[:len(file)-1]); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a cut file gave %v", err)
	}
	if _, err := checkFile(file[1:]); err == nil {
		t.Error("a file without the header was read")
	}
}

func FuzzHistoryFile(f *testing.F) {
	f.Add(burst(f, 2))
	f.Add([]byte(fileHeader + "\xff\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, file []byte) {
		if report, _ := checkFile(file); len(report.Violations) > 15*maxViolationsPerPromise {
			t.Errorf("%d violations were kept", len(report.Violations))
		}
	})
}

// BenchmarkTenMinutes checks what 500 jobs a second leave in ten minutes.
func BenchmarkTenMinutes(b *testing.B) {
	file := burst(b, 300_000)
	b.SetBytes(int64(len(file)))
	for b.Loop() {
		report, err := checkFile(file)
		if err = errors.Join(err, report.Err()); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(report.Verified["listings"]), "listings")
		b.ReportMetric(float64(report.Verified["listed runs"]), "listed-runs")
	}
}
