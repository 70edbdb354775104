package codec

import (
	"strings"
	"testing"

	"google.golang.org/grpc/mem"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func commitOf(files int, file *tampv1.File) []byte {
	run := &tampv1.Run{}
	for range files {
		run.Files = append(run.Files, file)
	}
	call := &tampv1.Call{Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Runs: []*tampv1.Run{run}}}}
	b, _ := (&tampv1.SessionRequest{Calls: []*tampv1.Call{call}}).MarshalVT()
	return b
}

func TestARequestOfTooManyPartsIsNotDecoded(t *testing.T) {
	for files, refused := range map[int]bool{MaxParts - 3: false, MaxParts - 2: true} {
		into := &tampv1.SessionRequest{}
		err := Server{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(commitOf(files, &tampv1.File{Rows: 1}))}, into)
		if refused != (err != nil) || refused != (len(into.Calls) == 0) || refused && !strings.Contains(err.Error(), "limit") {
			t.Errorf("%d files give %d calls and %v", files, len(into.Calls), err)
		}
	}
}

func TestARequestThatIsNestedTooDeeplyIsNotDecoded(t *testing.T) {
	for depth, refused := range map[int]bool{MaxDepth: false, MaxDepth + 1: true} {
		nested := &tampv1.Predicate{}
		for range depth {
			nested = &tampv1.Predicate{Operands: []*tampv1.Predicate{nested}}
		}
		b, _ := nested.MarshalVT()
		into := &Weighed{Message: &tampv1.Predicate{}, Admit: func(int, int) bool { return true }}
		if err := (Server{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(b)}, into); refused != (err != nil) || refused == into.Decoded {
			t.Errorf("%d levels give %v", depth, err)
		}
	}
}

func FuzzNoMoreIsDecodedThanWasCounted(f *testing.F) {
	f.Add(commitOf(3, &tampv1.File{Path: "a"}))
	f.Fuzz(func(t *testing.T, b []byte) {
		req := &tampv1.SessionRequest{}
		parts, ok := countParts(b, req.ProtoReflect().Descriptor(), false, 1)
		if !ok || req.UnmarshalVT(b) != nil {
			return
		}
		for _, call := range req.GetCalls() {
			parts--
			for _, run := range call.GetCommit().GetRuns() {
				parts -= 1 + len(run.GetFiles())
			}
		}
		if parts < 0 {
			t.Fatalf("%d parts were not counted", -parts)
		}
	})
}

func TestASessionKeepsNothingOfARequestOfManyFiles(t *testing.T) {
	var r Request
	if err := (Server{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(commitOf(30_000, &tampv1.File{}))}, &r); err != nil {
		t.Fatal(err)
	}
	if _, err := r.Each(func(*tampv1.Call, int) error { return nil }); err != nil || cap(r.decoder.pointers) > 0 {
		t.Errorf("it keeps %d files: %v", cap(r.decoder.pointers), err)
	}
}
