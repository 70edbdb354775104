// Package logs checks that the entries which a release applied still lead to the states and the answers that they did.
//
// A backup is a checkpoint and a log, and members of two releases apply one log during an upgrade. So once a level is
// released, no rule of that level may change. If this package's test fails after a change to the catalog, put the change
// behind the next level. Never record an archive again.
//
//	Archive          Release    Has
//	level3.tar.zst   dc786b82   The state's digest after each entry
//	level4.tar.zst   cea13d4a   That, the outcome of each command, and a hash of the last snapshot
//	level5.tar.zst   be3313b1   The same
//
// # Recording a release
//
// Check the release out, copy this folder over its own, and apply record.patch. Its tests and its simulator then write
// each log that they apply. Command pack keeps the few that reach something which the others do not:
//
//	TAMP_RECORD=FOLDER go test ./internal/core/... ./internal/chores/... ./internal/server/api ./tableops ./internal/proof/sim
//	patch -R -p1 <internal/proof/compat/logs/record.patch
//	go run -cover -covermode=atomic -coverpkg=./internal/core/...,./internal/proof/compat/logs/pack \
//		./internal/proof/compat/logs/pack FOLDER levelN.tar.zst
//
// Coverage does not see the second half of a condition. So also turn each of the release's tests of its level off in turn,
// and if the archive still replays, find or write a log that does not, and give it to pack as a further argument.
//
// # The format
//
// A log is a series of items, each after its length as a varint: a snapshot, and then entries. After each item
// come 8 bytes with the digest of the state. The file NAME.answers follows the log NAME, and is an encoded Answers.
// The file "fields" comes first, and is an encoded Fields.
package logs
