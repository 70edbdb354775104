// Package logs checks that entries which a release applied still lead to the states that they did.
//
// level3.tar.zst has logs that the tests and the simulator of dc786b82 applied. To record more, apply record.patch to
// that commit, run its tests with TAMP_RECORD set to a folder, and give the folder to this package's test with -logs.
// Leave out any log that the release itself does not replay: a test may have changed its state without an entry.
//
// A log is a series of items, each after its length as a varint: a snapshot, and then entries. After each item
// come 8 bytes with the digest of the state.
package logs
