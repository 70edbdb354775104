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
