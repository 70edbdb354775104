package rules

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// RootName is that of the credential which each node knows from its own files.
const RootName = "root"

const digestBytes = 32

// A credentialSpec is a request for a credential, or a copy of one.
type credentialSpec interface {
	GetName() string
	GetRole() tampv1.Role
	GetDigest() []byte
	GetTables() string
}
