package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ResultOf does the part of a commit that needs no state, so that it is done once, by the client's own
// stream, and not on the step loop of every replica. It returns a packed wire.Result, and keeps nothing of req.
func ResultOf(req *tampv1.CommitRequest) string {
	d := req.GetDrops()
	r := wire.Result{
		Token: wire.TokenOf(req.GetToken()), Producer: req.GetProducer(), Sequence: req.GetSequence(),
		Drops: wire.Drops{Overwritten: d.GetOverwritten(), Tombstones: d.GetTombstones(), Digest: d.GetDigest(), ColumnDigest: d.GetColumnDigest()},
	}
	prefix, err := checkOutputs(req.GetRuns(), &r)
	if err != nil {
		r.Rare = &wire.RareResult{Fault: err.Error()}
		return string(wire.AppendResult(nil, &r))
	}
	if req.GetReplaces() != "" || req.GetReplace() != nil {
		r.Rare = &wire.RareResult{Replaces: req.GetReplaces(), Replace: req.GetReplace()}
	}
	// These hold a result of one file, so only the string that is returned is allocated.
	var runsSpace, packedSpace [512]byte
	runs := appendRuns(runsSpace[:0], req.GetRuns(), len(prefix))
	// The fingerprint is stored, so how it is made must never change.
	r.Fingerprint = xxhash.Sum64String(prefix) + 3*xxhash.Sum64(runs)
	return string(append(wire.AppendResult(packedSpace[:0], &r), runs...))
}

// appendRuns packs runs whose paths all start with prefixLen bytes of prefix. They have no position or origin yet.
func appendRuns(b []byte, runs []*tampv1.Run, prefixLen int) []byte {
	for _, run := range runs {
		b = runstore.AppendRun(b, Place{Cell: cellOf(run)}, Origin{}, run.GetFiles(), prefixLen)
	}
	return b
}

// packImported packs runs whose files' names are their whole paths.
func packImported(runs ...*tampv1.Run) string { return string(appendRuns(nil, runs, 0)) }

func cellOf(run *tampv1.Run) Cell {
	return Cell{Partition: run.GetPartition(), Window: run.GetWindow()}
}

// checkOutputs checks what attempts and ingests have in common, and returns the prefix of their paths.
// It sets the result's root and table.
func checkOutputs(runs []*tampv1.Run, r *wire.Result) (prefix string, err error) {
	paths := make([]string, 0, 16)
	for _, run := range runs {
		files := run.GetFiles()
		for i, f := range files {
			if len(paths) == 0 {
				var in folder
				in, prefix = prefixOf(f.GetPath(), r.Token)
				r.Root, r.Table = in.root, in.table
			}
			name, ok := strings.CutPrefix(f.GetPath(), prefix)
			switch {
			case !ok || prefix == "":
				return "", fmt.Errorf("%q does not start with the lease's prefix", f.GetPath())
			case !validName(name):
				return "", fmt.Errorf("%q: the name after the prefix must be 1 to %d letters, digits, '.', '_' or '-'",
					f.GetPath(), maxFileNameBytes)
			}
			if err := checkInRun(files, i); err != nil {
				return "", err
			}
			paths = append(paths, f.GetPath())
		}
	}
	slices.Sort(paths)
	for i := 1; i < len(paths); i++ {
		if paths[i] == paths[i-1] {
			return "", fmt.Errorf("%q is given twice", paths[i])
		}
	}
	return prefix, nil
}

// prefixOf returns as much of a path as could be a token's prefix, or "", and the folder that it would be in.
func prefixOf(path string, token wire.Token) (folder, string) {
	const incarnationBytes = len("/01234567")
	end := append(strconv.AppendUint(append(make([]byte, 0, 24), '/'), token.Counter, 10), '-')
	tableEnd := max(strings.LastIndex(path, string(end)), 0)
	rootEnd := strings.LastIndexByte(path[:tableEnd], '/') - incarnationBytes
	if rootEnd < 0 || token.Counter == 0 {
		return folder{}, ""
	}
	// A number that does not parse does not format back to the same path.
	table, _ := strconv.ParseUint(path[rootEnd+incarnationBytes+1:tableEnd], 10, 64)
	in := folder{path[:rootEnd], TableID(table)}
	prefix := in.appendPrefix(make([]byte, 0, 128), Origin{Incarnation: token.Incarnation, Counter: token.Counter})
	if table == 0 || len(path) < len(prefix) || path[:len(prefix)] != string(prefix) {
		return folder{}, ""
	}
	return in, path[:len(prefix)]
}

// checkInRun checks that a file has rows, and follows the one before it.
func checkInRun(files []*tampv1.File, i int) error {
	switch f := files[i]; {
	case f.GetRows() == 0 || f.GetBytes() == 0:
		return fmt.Errorf("%q has no rows or no bytes: leave an empty file out", f.GetPath())
	case f.GetTombstones() > f.GetRows():
		return fmt.Errorf("%q has more tombstones than rows: a tombstone counts as a row", f.GetPath())
	case bytes.Compare(f.GetMinKey(), f.GetMaxKey()) > 0:
		return fmt.Errorf("%q has a min key above its max key", f.GetPath())
	case i > 0 && bytes.Compare(files[i-1].GetMaxKey(), f.GetMinKey()) >= 0:
		return fmt.Errorf("%q overlaps or precedes %q: a run's files are key-disjoint and in key order", f.GetPath(), files[i-1].GetPath())
	}
	return nil
}
