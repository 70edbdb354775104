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

func TestWhichCopiesAreTakenForLost(t *testing.T) {
	type lists = []*tampv1.CredentialList
	// The cluster began in this incarnation, and was restored from one in 5.
	const first = 6
	lacks := func(incarnation uint32, ended ...uint32) *tampv1.CredentialList {
		return &tampv1.CredentialList{Incarnation: incarnation, EndedIncarnations: ended}
	}
	has := func(incarnation uint32, ended ...uint32) *tampv1.CredentialList {
		list := lacks(incarnation, ended...)
		list.Credentials = []*tampv1.Credential{{Digest: []byte{1}}}
		return list
	}
	for name, test := range map[string]struct {
		madeIn    uint32
		witnesses lists
		lost      bool
	}{
		"nobody answers":                     {7, lists{nil}, false},
		"made after the witness":             {7, lists{lacks(7, 6, 0)}, false},
		"made after a restored witness":      {7, lists{lacks(6, 5, 0)}, false},
		"made two overrides later":           {8, lists{lacks(7, 6, 0), lacks(8, 6, 7, 0)}, false},
		"kept":                               {7, lists{has(8, 6, 7, 0)}, false},
		"made again":                         {7, lists{lacks(8, 6, 7, 0), has(8, 6, 7, 0), lacks(8, 6, 7, 0)}, false},
		"lost":                               {7, lists{nil, has(7, 6, 0), lacks(8, 6, 7, 0)}, true},
		"lost by a restore":                  {5, lists{lacks(6, 5, 0)}, true},
		"made again and lost again":          {6, lists{has(7, 6, 0), lacks(8, 6, 7, 0)}, true},
		"lost with its incarnation":          {7, lists{lacks(8, 6, 0)}, true},
		"a witness of that incarnation":      {7, lists{has(7, 6, 0), lacks(8, 6, 0)}, true},
		"kept, from a lost incarnation":      {7, lists{has(8, 6, 0)}, false},
		"lost at level 1":                    {0, lists{has(6, 5), lacks(7, 5, 6)}, true},
		"at level 1, one witness is behind":  {0, lists{lacks(7, 6), has(7, 6)}, false},
		"at level 1, with only that restore": {0, lists{lacks(6, 5)}, false},
	} {
		copies := []*tampv1.Credential{{Digest: []byte{1}, Incarnation: test.madeIn}}
		if lost := len(lostAmong(copies, test.witnesses, first)) > 0; lost != test.lost {
			t.Errorf("%s: lost is %t", name, lost)
		}
	}
	if len(lostAmong([]*tampv1.Credential{{Incarnation: 7, Revoked: true}}, lists{lacks(8, 7)}, first)) > 0 {
		t.Error("a revocation would become a suspension")
	}
}
