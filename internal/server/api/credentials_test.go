package api

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOfTwoCopiesRevokedWinsAndSuspendedLoses(t *testing.T) {
	weakestFirst := []*tampv1.Credential{{Suspended: true}, {}, {Revoked: true}}
	list := func(i int) *tampv1.CredentialList { return &tampv1.CredentialList{Credentials: weakestFirst[i : i+1]} }
	for a := range weakestFirst {
		for b := range weakestFirst {
			if got := join(list(a), list(b)).Credentials; len(got) != 1 || got[0] != weakestFirst[max(a, b)] {
				t.Errorf("{%v} and {%v} give %v", weakestFirst[a], weakestFirst[b], got)
			}
		}
	}
}

func TestOnlyACopyOfAnEndedIncarnationThatShard0LacksIsLost(t *testing.T) {
	type lists = []*tampv1.CredentialList
	copied := &tampv1.Credential{Digest: []byte{1}, Incarnation: 7}
	lacks := &tampv1.CredentialList{EndedIncarnations: []uint32{7}}
	has := &tampv1.CredentialList{EndedIncarnations: []uint32{7}, Credentials: []*tampv1.Credential{copied}}
	tooOld := &tampv1.CredentialList{EndedIncarnations: []uint32{6, 0}}
	tooOldAndHas := &tampv1.CredentialList{EndedIncarnations: []uint32{6, 0}, Credentials: has.Credentials}
	for name, test := range map[string]struct {
		witnesses lists
		lost      bool
	}{
		"nobody answers":         {lists{nil}, false},
		"made after the witness": {lists{tooOld}, false},
		"kept":                   {lists{has}, false},
		"made again":             {lists{lacks, has, lacks}, false},
		"lost":                   {lists{nil, tooOldAndHas, lacks}, true},
	} {
		if lost := len(lostAmong([]*tampv1.Credential{copied}, test.witnesses)) > 0; lost != test.lost {
			t.Errorf("%s: lost is %t", name, lost)
		}
	}
	if len(lostAmong([]*tampv1.Credential{{Incarnation: 7, Revoked: true}}, lists{lacks})) > 0 {
		t.Error("a revocation would become a suspension")
	}
}
