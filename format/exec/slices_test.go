package exec

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestAResultMustKeepToItsSliceAndCutKeys(t *testing.T) {
	// The keys are a = YQ==, b = Yg== and c = Yw==. The first input begins before the slice.
	const share, file = `{"path":"in/0-0.txt","rows":1,"digest":"7"}`, `{"name":"x","rows":1,"min_key":"YQ==","max_key":"Yg=="}`
	slice := &tampv1.Slice{FromKey: []byte("a"), BeforeKey: []byte("c")}
	divide := &tampv1.Slice{FromKey: []byte("a"), BeforeKey: []byte("c"), DivideInto: 3}
	for _, c := range []struct {
		job          *tampv1.Job
		result, want string
	}{
		{&tampv1.Job{Slice: slice}, `{"files":[` + file + `],"shares":[` + share + `]}`, ""},
		{&tampv1.Job{Slice: slice}, `{"files":[` + file + `]}`, "lack the shared input in/0-0.txt"},
		{&tampv1.Job{Slice: slice}, `{"files":[],"shares":[` + share + `,` + share + `]}`, `2 "shares" for 1`},
		{&tampv1.Job{Slice: slice}, `{"files":[],"shares":[{"path":"in/0-0.txt","rows":2,"digest":"7"}]}`, "the whole file has 1"},
		{&tampv1.Job{Slice: slice}, `{"files":[],"shares":[{"path":"in/0-0.txt","rows":1}]}`, `needs a "digest"`},
		{&tampv1.Job{Slice: slice}, `{"files":[{"name":"x","rows":1,"min_key":"YQ==","max_key":"Yw=="}]}`, "outside the range"},
		{&tampv1.Job{Slice: slice}, `{"files":[{"name":"x","rows":1,"min_key":"","max_key":"YQ=="}]}`, "outside the range"},
		{&tampv1.Job{CutKeys: [][]byte{[]byte("a"), []byte("c")}}, `{"files":[` + file + `]}`, ""},
		{&tampv1.Job{CutKeys: [][]byte{[]byte("b")}}, `{"files":[` + file + `]}`, `both sides of the cut key "b"`},
		{&tampv1.Job{Slice: divide}, `{"dividing_keys":["Yg=="]}`, ""},
		{&tampv1.Job{Slice: divide}, `{"dividing_keys":[]}`, ""},
		{&tampv1.Job{Slice: divide}, `{"files":[]}`, "merges nothing"},
		{&tampv1.Job{Slice: divide}, `{"dividing_keys":["YQ=="]}`, "must be above"},
		{&tampv1.Job{Slice: divide}, `{"dividing_keys":["Yw=="]}`, "must be above"},
		{&tampv1.Job{Slice: divide}, `{"dividing_keys":["Yg==","Yg=="]}`, "must be above"},
		{&tampv1.Job{Slice: divide}, `{"dividing_keys":["Yg==","YmE=","YmI="]}`, "more than 3 parts"},
	} {
		task := newTask(nil)
		task.Job.Slice, task.Job.CutKeys = c.job.Slice, c.job.CutKeys
		j := describe(task, task.Job.Inputs, "")
		r, err := parseResult([]byte(c.result), j)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.result, err, c.want)
		}
		if err == nil && c.job.Slice == slice {
			text, _ := json.Marshal(j)
			if shares := r.sharesFor(j); len(shares) != 1 || shares[0].GetDigest() != 7 || strings.Count(string(text), `"shared":true`) != 1 ||
				!strings.Contains(string(text), `"from_key":"YQ==","before_key":"Yw=="`) {
				t.Errorf("the job was %s, and its shares %v", text, shares)
			}
		}
	}
}

func TestOnlyAProgramThatAsksGetsSlices(t *testing.T) {
	program, _ := New([]string{"true"}, 0)
	if _, cuts := worker.Merger(program).(worker.Cutter); cuts {
		t.Error("every program is given cut keys")
	}
	if has := Slicing(program.Transforming("text"), "text").(worker.Capable).Capabilities(); !slices.Equal(has, []string{"text+slices", "text+fold"}) {
		t.Error(has)
	}
}

func TestDividingDownloadsOnlyASample(t *testing.T) {
	run := func(files int) *tampv1.Run {
		return &tampv1.Run{Files: slices.Repeat([]*tampv1.File{{Bytes: 100 << 20}}, files)}
	}
	for _, runs := range [][]*tampv1.Run{{run(1), run(100)}, slices.Repeat([]*tampv1.Run{run(2)}, 10)} {
		if bytes := merging.BytesOf(sampleOf(runs)); bytes < maxSampleBytes/2 || bytes > maxSampleBytes {
			t.Errorf("the sample has %d bytes", bytes)
		}
	}
}
