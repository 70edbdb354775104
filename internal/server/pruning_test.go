package server_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var prunedHours = flag.Int("hours", 1000, "the hours that each of BenchmarkFilteredListing's 1,000 tenants has a file for")

func BenchmarkFilteredListing(b *testing.B) {
	const tenants, wanted, start = 1000, 1000, 1_699_999_200
	hours, node := *prunedHours, servertest.Start(b, 1, 1, 1, nil)[0]
	table, err := node.CreateTable(b.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{
		Name: "t", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY,
		FormatOptions: `{"sort_by":["series"],"partition_by":"tenant","window_by":"time","window_seconds":3600,
			"columns":{"series":"BYTE_ARRAY/STRING","tenant":"INT64","time":"INT64/TIMESTAMP(MICROS,UTC)"}}`,
	}})
	for n := 0; n < tenants*hours && err == nil; {
		request := &tampv1.ImportRequest{Table: "t", Id: table.GetId()}
		for ; n < tenants*hours && len(request.Runs) < 2000; n++ {
			file := &tampv1.File{Path: fmt.Sprintf("old/%09d", n), Bytes: 1 << 20, Rows: 1000}
			file.MinKey, file.MaxKey = fmt.Appendf(nil, "\x00%045d\x00\x00", n/wanted), fmt.Appendf(nil, "\x00%044dz\x00\x00", n/wanted/10)
			request.Runs = append(request.Runs, &tampv1.Run{Partition: fmt.Sprint(n / hours), Window: int64(start + n%hours*3600), Files: []*tampv1.File{file}})
		}
		_, err = node.Import(b.Context(), request)
	}
	if err != nil {
		b.Fatal(err)
	}
	between := func(first, count int) string {
		at := func(hour int) string { return time.Unix(int64(start+hour*3600), 0).UTC().Format(time.RFC3339) }
		return fmt.Sprintf("time >= '%s' AND time < '%s'", at(first), at(first+count))
	}
	// Each listing is of other cells than the last.
	for name, where := range map[string]func(n int) string{
		"one hour":   func(n int) string { return between(n*397%hours, 1) },
		"one tenant": func(n int) string { return fmt.Sprintf("tenant = %d AND %s", n%tenants, between(hours-wanted, wanted)) },
		"keys alone": func(int) string { return fmt.Sprintf("series = '%045d'", 0) },
	} {
		b.Run(name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				began := time.Now()
				if runs := countListed(b, node, where(len(times))); runs != wanted {
					b.Fatalf("it listed %d runs", runs)
				}
				times = append(times, time.Since(began))
			}
			b.ReportMetric(slices.Max(times).Seconds()*1000, "worst-ms")
		})
	}
}

func countListed(b *testing.B, node *servertest.Node, where string) (runs int) {
	stream, err := node.ListFiles(b.Context(), &tampv1.ListFilesRequest{Table: "t", Where: where})
	for err == nil {
		var part *tampv1.Listing
		part, err = stream.Recv()
		runs += len(part.GetRuns())
	}
	if !errors.Is(err, io.EOF) {
		b.Fatal(err)
	}
	return runs
}
