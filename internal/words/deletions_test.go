package words

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestDeletionsThatDifferOnlyAtTheirEndsHaveDifferentDescriptions(t *testing.T) {
	oneKey := func(key string) *tampv1.KeyRange { return &tampv1.KeyRange{MinKey: []byte(key), MaxKey: []byte(key)} }
	for name, ending := range map[string]func(string) []*tampv1.KeyRange{
		"many keys": func(end string) (keys []*tampv1.KeyRange) {
			for i := range 300 {
				keys = append(keys, oneKey(fmt.Sprint(i)))
			}
			return append(keys, oneKey(end))
		},
		"a long key": func(end string) []*tampv1.KeyRange { return []*tampv1.KeyRange{oneKey(strings.Repeat("k", 300) + end)} },
		"a long bound": func(end string) []*tampv1.KeyRange {
			return []*tampv1.KeyRange{{MinKey: []byte(strings.Repeat("k", 64) + end)}}
		},
	} {
		first := DescribeDeletion(nil, ending("y"))
		if first == DescribeDeletion(nil, ending("z")) || first != DescribeDeletion(nil, ending("y")) || len(first) > rules.MaxDescriptionBytes {
			t.Errorf("%s: the description %q does not tell a repeat from another deletion", name, first)
		}
	}
}
