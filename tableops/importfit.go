package tableops

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file checks that what an import adds fits with what its table already has.

// onlySpecs reports whether a manifest is one that gives up its tables' unfinished imports. One that has something for another table is not.
func onlySpecs(tables []*importing) bool {
	return !slices.ContainsFunc(tables, func(t *importing) bool { return len(t.Runs) > 0 || len(t.Sequences) > 0 || t.Whole })
}

// checkGoesOn refuses to end an unfinished import with another manifest, which would pass off a part of the first as all of it.
// The right manifest names the run that came last.
func (t *importing) checkGoesOn(ctx context.Context, conn *connection) error {
	if t.unfinished == nil || t.givesUp {
		return nil
	}
	switch name := t.unfinished.GetImportName(); {
	case name == catalog.UnknownImport:
		return fmt.Errorf("table %q has an unfinished import that an earlier release began, and nothing shows whether this manifest has all of it. "+
			"End it by importing a manifest with only the table's spec, and then repeat the whole import before anything reads or writes the table", t.Name)
	case name == catalog.LostImport && len(t.fresh) > 0:
		return nil
	case name == catalog.LostImport:
		return t.otherManifest("a takeover has lost")
	case !t.Covers(name, t.edited):
		return t.otherManifest(fmt.Sprintf("is called %q, and may have files that this one lacks", name))
	}
	var last *tampv1.Run
	err := eachLiveRun(ctx, conn, t.Name, func(run *tampv1.Run) error {
		if run.Position > last.GetPosition() && !conn.isOwn(run.Files[0]) {
			last = run
		}
		return nil
	})
	if err != nil {
		return err
	}
	if last == nil {
		return t.checkSequencesGoOn(ctx, conn)
	}
	isLast := func(f *tampv1.File) bool {
		return f.Path == rules.WithoutTry(copiesFolder(conn, t.id), last.Files[0].Path) || f.Path == last.Files[0].Path
	}
	if !slices.ContainsFunc(t.Runs, func(run manifest.Run) bool { return slices.ContainsFunc(run.Decode().Files, isLast) }) {
		return t.otherManifest(fmt.Sprintf("names %q", last.Files[0].Path))
	}
	// That run may be an earlier import's.
	return t.checkSequencesGoOn(ctx, conn)
}

// checkSequencesGoOn is for an import of which perhaps only sequences have come. They go first.
func (t *importing) checkSequencesGoOn(ctx context.Context, conn *connection) error {
	named := map[string]uint64{}
	for _, s := range t.Sequences {
		named[s.GetProducer()] = s.GetLast()
	}
	return conn.ListPatiently(ctx, &tampv1.ListFilesRequest{Table: t.Name, Unfinished: true, ReadsPacks: true, Sequences: true, CopiesJoining: true}, func(part *tampv1.Listing) error {
		for _, s := range part.GetSequences() {
			if named[s.GetProducer()] < s.GetLast() {
				return t.otherManifest(fmt.Sprintf("names %q", s.GetProducer()))
			}
		}
		return nil
	})
}

func (t *importing) otherManifest(which string) error {
	return markf(ErrOtherImport, "table %q has an unfinished import of another manifest, which %s", t.Name, which)
}

// checkRetention refuses a table that would drop windows which the manifest's would keep.
func (t *importing) checkRetention() error {
	span := func(r *tampv1.Retention) uint64 { return r.GetSeconds() + r.GetWindowSeconds() }
	has, wants := t.retention, t.Retention
	// A backup's pause only waits for an operator, who has resumed the retention since these runs came.
	isRepeat := t.WasRunning && len(t.fresh) == 0
	var keeps string
	switch {
	case has == nil || has.Paused:
	case wants == nil && t.Whole || wants.GetPaused() && !isRepeat:
		keeps = "for ever"
	case span(wants) > span(has):
		keeps = fmt.Sprint("for ", words.Period(span(wants)))
	}
	if keeps == "" {
		return nil
	}
	return fmt.Errorf(`table %q drops windows after %v, and the manifest keeps them %s: first change or end that with "tamp table retain"`, t.Name, words.Period(span(has)), keeps)
}

// checkNewest refuses a folder's new files if they would hide files of a newest-wins table that nothing shows to be older.
func (t *importing) checkNewest(ctx context.Context, conn *connection) error {
	if !t.unordered || t.id == 0 || len(t.fresh) == 0 || t.spec.MergeRule == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return nil
	}
	nameOf := func(f *tampv1.File) string { return originalOf(copiesFolder(conn, t.id), f.Path) }
	firstName, rivals := map[catalog.Cell]string{}, map[catalog.Cell][]*tampv1.File{}
	begin := func(listed *tampv1.Table) {
		t.joining = listed.GetJoining() // More windows may have been joined since the table was found.
		for _, encoded := range slices.Backward(t.fresh) {
			run := encoded.Decode()
			firstName[t.cellOf(run)] = nameOf(run.Files[0])
		}
	}
	err := eachLiveRunOf(ctx, conn, t.Name, begin, func(run *tampv1.Run) error {
		cell := t.cellOf(run)
		for _, file := range run.Files {
			if !t.NewestByName || conn.isOwn(file) || compareNames(nameOf(file), firstName[cell]) > 0 {
				rivals[cell] = append(rivals[cell], file)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// In order of first keys, each place has the file that reaches furthest of all those so far.
	furthest := map[catalog.Cell][]*tampv1.File{}
	for cell, files := range rivals {
		slices.SortFunc(files, func(a, b *tampv1.File) int { return bytes.Compare(a.MinKey, b.MinKey) })
		reach := slices.Clone(files)
		for i := 1; i < len(reach); i++ {
			if bytes.Compare(reach[i-1].MaxKey, reach[i].MaxKey) > 0 {
				reach[i] = reach[i-1]
			}
		}
		furthest[cell] = reach
	}
	for _, encoded := range t.fresh {
		run := encoded.Decode()
		file, files, reach := run.Files[0], rivals[t.cellOf(run)], furthest[t.cellOf(run)]
		n := sort.Search(len(files), func(i int) bool { return bytes.Compare(files[i].MinKey, file.MaxKey) > 0 })
		if n == 0 || bytes.Compare(reach[n-1].MaxKey, file.MinKey) < 0 {
			continue
		}
		// The rivals are named after the cell's first new file, but may be named before this one.
		for _, rival := range slices.Backward(files[:n]) {
			isOlder := t.NewestByName && !conn.isOwn(rival) && compareNames(nameOf(rival), nameOf(file)) < 0
			if !isOlder && bytes.Compare(rival.MaxKey, file.MinKey) >= 0 {
				return markf(ErrMayHideRows, "%q may share keys with %q, which the table already has, and would count as newer", nameOf(file), nameOf(rival))
			}
		}
	}
	return nil
}
