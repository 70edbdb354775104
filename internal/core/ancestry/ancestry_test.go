package ancestry

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAPlanReadsEachRowOnce(t *testing.T) {
	// Merge 3 wrote x and y. Merge 5 took y onward, and merge 6 joined that with x.
	trace := &tampv1.FileTrace{Merges: []*tampv1.PastMerge{
		{Prefix: "t/6-", Inputs: []string{"t/5-w", "t/3-x"}},
		{Prefix: "t/5-", Inputs: []string{"t/3-y", "t/4-c"}},
		{Prefix: "t/3-", Inputs: []string{"t/1-a", "t/2-b"}},
	}}
	paths := func(text string) (all []string) {
		for name := range strings.FieldsSeq(text) {
			all = append(all, "t/"+name)
		}
		return all
	}
	for _, c := range []struct{ missing, inputs, lost, setAside string }{
		{"", "5-w 3-x", "", ""},
		{"1-a", "5-w 3-x", "", ""},
		{"5-w", "3-y 4-c 3-x", "", ""},
		{"3-x", "1-a 2-b 4-c", "", "5-w 3-y"},
		{"5-w 3-x 3-y 2-b", "1-a 4-c", "2-b", ""},
	} {
		got := Of("t/6-z", trace, Plain, func(path string) bool { return !slices.Contains(paths(c.missing), path) })
		got.sources, got.Opened = nil, nil
		if want := (Plan{Inputs: paths(c.inputs), Lost: paths(c.lost), SetAside: paths(c.setAside)}); !reflect.DeepEqual(got, want) {
			t.Errorf("without %q, the plan is %v, want %v", c.missing, got, want)
		}
	}
}

func TestAPlanIsInTheOrderOfTheWritesThoughARunIsInThatOfItsKeys(t *testing.T) {
	trace := &tampv1.FileTrace{Merges: []*tampv1.PastMerge{
		{Prefix: "6-", Position: 1, Inputs: []string{"4-x", "5-w", "9-c"}},
		{Prefix: "5-", Position: 1, Inputs: []string{"1-o", "4-y"}},
		{Prefix: "4-", Position: 2, Inputs: []string{"2-a", "3-b"}},
	}}
	got := Of("6-z", trace, Plain, func(path string) bool { return path != "4-x" })
	if want := []string{"1-o", "2-a", "3-b", "9-c"}; !slices.Equal(got.Inputs, want) {
		t.Errorf("the plan merges %q, want %q", got.Inputs, want)
	}
}

// Merge 5 dropped the key of x with the tombstone 4-t, and left nothing. 6-n has that key again, and was moved beside y.
func TestTheReadingsOfAKeyThatWasDroppedAndWrittenAgain(t *testing.T) {
	trace := &tampv1.FileTrace{Merges: []*tampv1.PastMerge{
		{Prefix: "8-", Position: 1, Inputs: []string{"6-n", "3-y", "7-c"}},
		{Prefix: "5-", Position: 1, Inputs: []string{"3-x", "4-t"}, DeadEnd: true},
		{Prefix: "3-", Position: 1, Inputs: []string{"1-a", "2-b"}},
	}}
	for reading, want := range map[Reading]string{Plain: "6-n 1-a 2-b 7-c", WithDeadEnds: "6-n 1-a 2-b 7-c 4-t", KeysWrittenAgain: "1-a 2-b 4-t 6-n 7-c"} {
		got := Of("8-z", trace, reading, func(path string) bool { return path != "3-y" }).Inputs
		if strings.Join(got, " ") != want {
			t.Errorf("reading %d merges %q, want %q", reading, got, want)
		}
	}
}
