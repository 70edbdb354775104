// Package compat checks that this version opens what earlier ones stored.
//
// Each folder of testdata has a data folder, a backup of the same state, and a description of what they
// hold. Never rewrite the stored files. When a format changes, add a folder with -write NAME.
package compat
