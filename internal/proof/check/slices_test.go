package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A slicedScript has two runs of two rows from a to z, and a slice of them on each side of m.
type slicedScript struct {
	*script
	inputs    []*tampv1.Run
	low, high *tampv1.Lease
}

func newSlicedScript(s *script) *slicedScript {
	x := &slicedScript{script: s}
	for range 2 {
		l := s.begin()
		x.inputs = append(x.inputs, s.file(l, 2))
		s.commit(l, committed, x.inputs[len(x.inputs)-1])
	}
	x.low, x.high = x.slice(&tampv1.Slice{BeforeKey: []byte("m")}), x.slice(&tampv1.Slice{FromKey: []byte("m")})
	return x
}

func (x *slicedScript) slice(keys *tampv1.Slice) *tampv1.Lease {
	return x.grant(pollCall(), &tampv1.Job{Id: x.counter + 1, Attempt: 1, Merge: 1, Inputs: x.inputs, Slice: keys})
}

// send commits a slice's one output, which has a row of the first input and so many of the second.
func (x *slicedScript) send(l *tampv1.Lease, key string, ofSecond uint64) *tampv1.File {
	f := &tampv1.File{Path: fmt.Sprint(l.GetPrefix(), key), Bytes: 100, Rows: 1 + ofSecond, MinKey: []byte(key), MaxKey: []byte(key)}
	if l == x.low {
		x.version-- // It changes no listing.
	}
	request := &tampv1.CommitRequest{Token: l.GetToken(), Runs: []*tampv1.Run{{Files: []*tampv1.File{f}}}, Shares: []*tampv1.Share{{Rows: 1}, {Rows: ofSecond}}}
	x.answer(commitCall(request), committed)
	return f
}

func TestSlicesAreJudgedAsOneJob(t *testing.T) {
	for _, test := range []struct {
		rule string // "" for a sound history.
		play func(x *slicedScript)
	}{
		{"", func(x *slicedScript) {
			first := x.send(x.low, "a", 1)
			x.list(x.inputs...)
			x.list(at(1, first, x.send(x.high, "z", 1)))
		}},
		{"uncommitted file listed", func(x *slicedScript) { x.list(x.inputs[0], x.inputs[1], at(3, x.send(x.low, "a", 1))) }},
		{"commit lost", func(x *slicedScript) { x.send(x.low, "a", 1); x.list(at(1, x.send(x.high, "z", 1))) }},
		{"ancestor listed", func(x *slicedScript) { x.list(at(1, x.send(x.low, "a", 1), x.send(x.high, "z", 1)), x.inputs[1]) }},
		{"bad result committed", func(x *slicedScript) { x.send(x.low, "m", 1) }},
		{"bad slices swapped", func(x *slicedScript) { x.send(x.low, "a", 1); x.send(x.high, "z", 0) }},
		{"input granted twice", func(x *slicedScript) { x.send(x.low, "a", 1); x.slice(&tampv1.Slice{BeforeKey: []byte("c")}) }},
		{"finished slice discarded", func(x *slicedScript) { x.send(x.low, "a", 1); x.now += 2 * leaseTime; x.poll(x.inputs...) }},
		{"live file deleted", func(x *slicedScript) {
			x.remove(x.send(x.low, "a", 1).GetPath())
			x.now += time.Second
			x.send(x.high, "z", 1)
		}},
	} {
		report := judge(func(s *script) { test.play(newSlicedScript(s)) })
		if fired := slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == test.rule }); fired != (test.rule != "") || !fired && report.Err() != nil {
			t.Errorf("want the rule %q broken, got %v", test.rule, report.Err())
		}
	}
}

// The second run's file for b lies between the inputs. Only a row from the newer run may end above it.
func TestALiftMayPassOnlyOlderRowsOfItsKeys(t *testing.T) {
	for _, keys := range [][2]string{{"a=1", "b=3"}, {"b=1", "c=3"}} {
		report := judge(func(s *script) {
			old, between, late := s.ingestKeys(keys[0]), s.ingestKeys("b=2"), s.ingestKeys(keys[1])
			s.list(old, between, late)
			l := s.part(false, old, late)
			s.commit(l, committed, s.filesOf(l, keys[0], keys[1]))
		})
		if sound := keys[0] == "a=1"; (report.Err() == nil) != sound {
			t.Errorf("a part with %v got %v", keys, report.Err())
		}
	}
}
