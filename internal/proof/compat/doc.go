// Package compat checks that this version opens what earlier ones stored.
//
// Each folder of testdata has a data folder; a store's folder, with a backup of the same state and some data
// files; a manifest; keys; and descriptions of what they hold. Never rewrite the files of a release. When a
// format changes, add a folder:
//
//	go test ./internal/proof/compat -run WriteAFixture -write NAME
//	go test ./internal/proof/compat -redescribe
package compat
