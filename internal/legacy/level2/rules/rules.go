// Package rules is what can be said of a request without a shard's state: its limits, whether it is well formed,
// which shard it belongs to, and how objects are named.
//
// The node that a client talks to applies these rules once, before a command goes to the log. So a replica's apply may
// take them for granted, and judges only what depends on the state. Nothing here keeps state, and any goroutine may call it.
//
//   - rules.go has Check, which every command passes. tables.go, imports.go and cluster.go have its cases.
//   - result.go checks a commit and packs it.
//   - names.go turns tokens into paths and back.
package rules

import (
	"errors"
)

var errUnknownField = errors.New("the request has a field that this release does not know: upgrade the cluster before its clients")
