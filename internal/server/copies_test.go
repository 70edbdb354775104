package server

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOnlyAShardsOwnMembersThatAnswerCountAsOriginals(t *testing.T) {
	seats := []*tampv1.Seat{{Holder: 1}, {Holder: 2}, {Holder: 3}, {Holder: 4, Former: []uint64{5}}, {Holder: 6}}
	statuses := []*tampv1.NodeStatus{{Id: 1, CopiedFolder: true}, {Id: 2}, nil, {Id: 4}, {Id: 5, CopiedFolder: true}, {Id: 6}, {Id: 7}, {Id: 8}}
	if copies, originals := countFolders(seats, statuses); copies != 2 || originals != 2 {
		t.Errorf("%d copies and %d originals", copies, originals)
	}
}
