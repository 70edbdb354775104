// Package legacy opens what the releases before level 3 stored. It is the only place that knows their rules.
//
// A logged entry means what the catalog of its release made of it, down to how that packed its runs. So old entries
// replay only on frozen copies of those catalogs, which have their own messages and share no rule with the live one:
//
//   - level0 is the first release's, and level2 that of the second and the third, at levels 1 and 2.
//   - pebblelog reads the first release's log files.
//   - api has the public messages as those releases stored them.
//
// No cluster serves under these rules. A State replays a shard's old log, and is converted at the first entry of
// level 3. Load takes an old backup the same way. convert.go is the one file here that follows the live formats.
// The core does not import this package: a shard is given an Opener.
package legacy
