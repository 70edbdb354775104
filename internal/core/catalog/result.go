package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ResultOf does the part of a commit that needs no state, so that it is done once, by the client's own
// stream, and not on the step loop of every replica.
func ResultOf(req *tampv1.CommitRequest) *wire.Result {
	r := &wire.Result{
		Token: req.GetToken(), Drops: req.GetDrops(),
		Producer: req.GetProducer(), Sequence: req.GetSequence(), Replaces: req.GetReplaces(), Replace: req.GetReplace(),
	}
	prefix, err := checkOutputs(req.GetRuns(), req.GetToken())
	if err != nil {
		r.Fault = err.Error()
		return r
	}
	r.Prefix, r.Runs = prefix, packRuns(req.GetRuns(), len(prefix))
	// The fingerprint is stored, so how it is made must never change.
	r.Fingerprint = xxhash.Sum64String(prefix) + 3*xxhash.Sum64String(r.Runs)
	return r
}

// packRuns packs runs whose paths all start with prefixLen bytes of prefix. They have no position or origin yet.
func packRuns(runs []*tampv1.Run, prefixLen int) string {
	b := make([]byte, 0, 1024)
	for _, run := range runs {
		b = appendRun(b, Place{Cell: cellOf(run)}, origin{}, run.GetFiles(), prefixLen)
	}
	return string(b)
}

func cellOf(run *tampv1.Run) Cell { return Cell{run.GetPartition(), run.GetWindow()} }

// checkOutputs checks what attempts and ingests have in common, and returns the prefix of their paths.
func checkOutputs(runs []*tampv1.Run, token *tampv1.Token) (prefix string, err error) {
	paths := make([]string, 0, 16)
	for _, run := range runs {
		files := run.GetFiles()
		for i, f := range files {
			if len(paths) == 0 {
				prefix = prefixOf(f.GetPath(), token)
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

// prefixOf returns as much of a path as could be a token's prefix, or "".
func prefixOf(path string, token *tampv1.Token) string {
	end := "/" + strconv.FormatUint(token.GetCounter(), 10) + "-"
	if at := strings.LastIndex(path, end); at >= 0 {
		return path[:at+len(end)]
	}
	return ""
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
