package codec

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func listingOf(runs, files int) *tampv1.Listing {
	m := &tampv1.Listing{Table: &tampv1.Table{Id: 7}, Cursor: "c", Replaced: []*tampv1.Span{{First: 1, Last: 2}}}
	for i := range runs {
		run := &tampv1.Run{Partition: "p", Window: int64(i - 1), Position: uint64(i + 1), Build: "b"}
		for k := range files {
			key := fmt.Appendf(nil, "%016d", i*files+k)
			run.Files = append(run.Files, &tampv1.File{Path: "tamp/00000001/64/" + string(key), Bytes: 1 << 20, Rows: 9, MinKey: key, MaxKey: key[1:], Digest: new(uint64(k)), Blob: key[:k%3], Checksum: new(uint32(k)), Tombstones: new(uint64(k))})
		}
		m.Runs = append(m.Runs, run)
	}
	return m
}

func marshal(tb testing.TB, m generated) []byte {
	tb.Helper()
	b, err := Append(nil, m)
	if err != nil {
		tb.Fatal(err)
	}
	return b
}

func FuzzRunsDecodeAsTheGeneratedCodeHasThem(f *testing.F) {
	newer := listingOf(3, 2)
	newer.Runs[1].Files[1].ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	newer.Runs[2].ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	for _, m := range []*tampv1.Listing{{}, listingOf(1, 0), listingOf(5, 1), listingOf(2, 40), newer} {
		b := marshal(f, m)
		f.Add(b)
		f.Add(b[:len(b)/2])
		f.Add(append(b, 0x92, 0, 2, 4<<3, 9, 0x12, 0)) // A run with a long tag, then one with a short one.
	}
	grant := &tampv1.Answer{Id: 1, Lease: &tampv1.Lease{Prefix: "p", TableId: 64, Job: &tampv1.Job{Id: 3, Inputs: newer.Runs, MayDropTombstones: true}}}
	f.Add(marshal(f, &tampv1.SessionResponse{Answers: []*tampv1.Answer{grant, {Id: 2, Verdict: &tampv1.Verdict{Version: 4}}, grant}, Elsewhere: true}))
	f.Add(append(marshal(f, grant), marshal(f, grant)...)) // Two leases merge into one.
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, empty := range []proto.Message{&tampv1.Listing{}, &tampv1.SessionResponse{}, &tampv1.Answer{}} {
			want, got, input := proto.Clone(empty), proto.Clone(empty), append([]byte{}, b...)
			err := Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(input)}, got)
			clear(input) // gRPC reuses it.
			if proto.Unmarshal(b, empty) != nil {
				continue // The generated code accepts some of these. None may panic.
			}
			if wantErr := want.(decodable).UnmarshalVT(b); (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
				t.Fatalf("got %v (%v), want %v (%v)", got, err, want, wantErr)
			}
		}
	})
}

func TestAppendingToADecodedListingChangesNothingElse(t *testing.T) {
	want, got := listingOf(3, 2), &tampv1.Listing{}
	if err := unmarshal(marshal(t, want), got); err != nil {
		t.Fatal(err)
	}
	for _, run := range got.Runs {
		_, _ = append(run.Files, &tampv1.File{}), append(run.Files[0].MinKey, "more"...)
	}
	if !proto.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func FuzzARequestDecodesAsTheGeneratedCodeHasIt(f *testing.F) {
	commit := func(id uint64, runs, files int) *tampv1.Call {
		request := &tampv1.CommitRequest{Token: &tampv1.Token{Counter: id}, Runs: listingOf(runs, files).Runs}
		if runs == 1 {
			request.Producer, request.Sequence, request.Drops = "p", 3, &tampv1.Drops{Overwritten: 1}
		}
		return &tampv1.Call{Id: id, Request: &tampv1.Call_Commit{Commit: request}}
	}
	poll := &tampv1.Call{Id: 9, Request: &tampv1.Call_Poll{Poll: &tampv1.PollRequest{Formats: []string{"f"}}}}
	f.Add(marshal(f, &tampv1.SessionRequest{Session: 5, Calls: []*tampv1.Call{commit(1, 1, 1), commit(2, 7, 3), poll, commit(3, 0, 0), commit(4, 2, 0), {}}}))
	f.Add(AppendCall(nil, 7, append(AppendCommit(nil, commit(1, 1, 1).GetCommit()), marshal(f, commit(2, 2, 2))...))) // Two commits merge into one.
	var reused Request
	f.Fuzz(func(t *testing.T, b []byte) {
		got, want := &tampv1.SessionRequest{}, &tampv1.SessionRequest{}
		err := Server{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(b)}, &reused)
		if err == nil {
			got.Session, err = reused.Each(func(call *tampv1.Call, _ int) error {
				got.Calls = append(got.Calls, proto.CloneOf(call))
				return nil
			})
		}
		if proto.Unmarshal(b, &tampv1.SessionRequest{}) != nil {
			return // The generated code accepts some of these. None may panic.
		}
		wantErr := want.UnmarshalVT(b)
		want.ProtoReflect().SetUnknown(nil)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Fatalf("got %v (%v), want %v (%v)", got, err, want, wantErr)
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	const files = 1000
	request := &tampv1.SessionRequest{}
	for _, run := range listingOf(files, 1).Runs {
		commit := &tampv1.CommitRequest{Token: &tampv1.Token{Counter: 1 << 30, TableId: 64}, Runs: []*tampv1.Run{run}}
		request.Calls = append(request.Calls, &tampv1.Call{Id: 1 << 20, Request: &tampv1.Call_Commit{Commit: commit}})
	}
	listing, encoded, commits := marshal(b, listingOf(files, 1)), marshal(b, request), &Request{}
	for name, decode := range map[string]func() error{
		"listing/generated": func() error { return new(tampv1.Listing).UnmarshalVT(listing) },
		"listing/by hand":   func() error { return unmarshal(bytes.Clone(listing), new(tampv1.Listing)) },
		"commits/generated": func() error { return new(tampv1.SessionRequest).UnmarshalVT(encoded) },
		"commits/by hand": func() error {
			commits.encoded = mem.SliceBuffer(encoded)
			_, err := commits.Each(func(*tampv1.Call, int) error { return nil })
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := decode(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/files, "ns/file")
		})
	}
}
