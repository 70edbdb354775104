package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/recoverplan"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A plan shows this many tables or names. --json has more.
const shownInPlan = 40

// A section is a heading and its points. It is printed only if it has any.
type section struct {
	heading string
	points  []string
}

func (s *section) add(format string, args ...any) {
	s.points = append(s.points, fmt.Sprintf(format, args...))
}

func (s *section) print(w io.Writer) {
	if len(s.points) == 0 {
		return
	}
	fmt.Fprintln(w, s.heading)
	for _, point := range s.points {
		fmt.Fprintln(w, "  -", words.Printable(point))
	}
	fmt.Fprintln(w)
}

func someNames(names []string) string {
	if len(names) > shownInPlan {
		return fmt.Sprintf("%s and %s more", strings.Join(names[:shownInPlan], ", "), words.Count(len(names)-shownInPlan))
	}
	return strings.Join(names, ", ")
}

func timeAndAge(t time.Time) string {
	return fmt.Sprintf("%s (%v ago)", t.UTC().Format(time.RFC3339), max(0, time.Since(t)).Round(time.Second))
}

func printPlan(w io.Writer, p *recoverplan.Plan) {
	if p.Kind == recoverplan.None {
		fmt.Fprint(w, "The cluster needs no restore, override or takeover.\n\n")
		if p.Ending {
			fmt.Fprint(w, "A recovery has already begun, and will end by itself.\n\n")
		}
		printTableLosses(w, p.Files())
		if len(p.Credentials) > 0 {
			steps := section{heading: "The plan"}
			steps.add("Let these suspended credentials work again: %s. If a recovery may have lost the revocation of one, first revoke it again.", someNames(p.Credentials))
			steps.print(w)
		}
		return
	}
	(&section{"What has happened", p.Causes}).print(w)
	stepsOf(p).print(w)
	printLosses(w, p)
	conditionsOf(p).print(w)
	otherChoicesOf(p).print(w)
}

func stepsOf(p *recoverplan.Plan) *section {
	s := &section{heading: "The plan"}
	switch p.Kind {
	case recoverplan.Restore:
		s.add("Restore %s, with %s in %s, on these nodes: %s.", p.Restored.RestoredFrom, words.Plural(p.Restored.Tables, "table"), words.Plural(len(p.Shards), "shard"), someNames(p.Nodes))
	case recoverplan.Override:
		s.add("Override the wait at %s, so that the shards start from the best disk that is left.", someNames(p.Nodes))
	case recoverplan.Move:
		s.add("Move the cluster to the copy of its bucket. It keeps every commit that is on its disks.")
	case recoverplan.Takeover, recoverplan.None:
	}
	if p.Kind != recoverplan.Restore && p.Restored != nil {
		s.add("Finish the restore of %s, which these nodes have begun. To restore another state instead, start them on empty data folders.", p.Restored.RestoredFrom)
	} else if (p.Kind == recoverplan.Override || p.Kind == recoverplan.Takeover) && p.Store != nil {
		adopting := len(slices.DeleteFunc(slices.Clone(p.Shards), func(s *tampv1.ShardTakeover) bool { return !s.Adopts }))
		s.add("Take over the store. Shards that go on from the store's history: %d. From their own disks: %d.", adopting, len(p.Shards)-adopting)
	}
	if p.Store != nil {
		s.add("Use the bucket %q at %s from now on.", p.Store.Bucket, p.Store.Endpoint)
	}
	if files := p.Files(); files.Total.LeftOutIngests > 0 {
		s.add("Salvage %s that this cluster acknowledged and the store's history lacks, by committing them again.", words.Plural(files.Total.LeftOutIngests, "write"))
	}
	if n := p.Files().Total.RebuildableFiles; n > 0 {
		s.add("Rebuild %s, by merging the inputs again.", words.Plural(n, "missing file"))
	}
	for text, names := range map[string][]string{
		"Let these credentials work again: %s. If you had revoked one of them, revoke it again straight afterwards.": p.Credentials,
		"Revoke these credentials for good: %s.": p.Revoked,
		`Leave these credentials suspended, since a revocation may be lost: %s. Revoke any again that should be, and then repeat "tamp recover".`: p.Doubtful,
	} {
		if len(names) > 0 { // At most one of the lists has any.
			s.add(text, someNames(names))
		}
	}
	if p.Kind != recoverplan.Move {
		s.add(`End all open jobs and uploads. Pause deleting and retention until you run "tamp recover --finish".`)
	} else {
		s.add(`Make a backup, and pause deleting until you run "tamp recover --finish".`)
	}
	return s
}

// printLosses prints all that a plan gives up.
func printLosses(w io.Writer, p *recoverplan.Plan) {
	s, files, point := section{heading: "What is lost"}, p.Files(), p.RecoveryPoint()
	restores := slices.ContainsFunc(p.Shards, (*tampv1.ShardTakeover).GetRestoring)
	switch {
	case p.IsPast() && !slices.ContainsFunc(p.Shards, func(s *tampv1.ShardTakeover) bool { return s.Head != "" }):
		s.add("In every table, for good: all that was committed after that state. An earlier release wrote this store, and saved only backups.")
	case p.IsPast():
		s.add("In every table: all that was committed after that state. The last state is first kept as a backup, so another restore can undo this one.")
	case restores && !point.IsZero():
		s.add("In any table: what was committed after %s, and had not reached this store.", timeAndAge(point))
	case p.Kind == recoverplan.Override && p.Store == nil:
		s.add("In any table: the commits that only the lost disks had. Revocations may be among them, so credentials stay suspended.")
	case p.Kind == recoverplan.Override:
		s.add("In any table: the commits that only the lost disks had. The store has all but about the last 10 s before the loss, if it was in reach.")
	case p.Adopts():
		s.add("This cluster's changes that the store's history lacks, such as drops and settings. They are named afterwards, for you to repeat.")
	}
	if n := files.Total.UnsalvageableIngests; n > 0 {
		s.add("%s that this cluster acknowledged, and that cannot be salvaged: replacements of cells, writes whose uploads are gone, and any that there was no room to remember, "+
			"whose rows are not counted below. Their writers must repeat them.", words.Plural(n, "write"))
	}
	if files.Total.LeftOutIngests > 0 {
		s.add("Any write to salvage that its table can no longer take, as after other writes to a newest-wins table. The salvage then stops there, and says what to do.")
	}
	var later []string
	for _, shard := range p.Shards {
		later = append(later, shard.LaterTables...)
	}
	if slices.Sort(later); len(later) > 0 {
		s.add("The tables that were made since then: %s.", someNames(later))
	}
	var undone []*tampv1.UndoneDeletions
	for _, shard := range p.Shards {
		if shard.CommitsGivenUp != "" {
			s.add("In the tables of shard %d, for good: the commits after %s, with any exports and revocations. The cause: %s.",
				shard.Shard, timeAndAge(time.UnixMilli(shard.HeadUnixMs)), shard.CommitsGivenUp)
		}
		for _, table := range shard.HandedOver {
			s.add(`Table %q, which was exported and dropped, so that its importer may delete its files. "tamp table restore --as" can copy it.`, table)
		}
		for _, fault := range shard.Faults {
			s.add("An object in the store's history that cannot be used: %s.", fault)
		}
		undone = append(undone, shard.Undone...)
	}
	if p.RolledBack() {
		s.add("Any revocation or export that only the store's missing history had.")
	}
	if p.LeavesForGood && p.Kind != recoverplan.Move {
		s.add("Any commit, export or revocation that only the old store has.")
	}
	if files.MissingFiles > 0 {
		s.add("The files that the store lacks, unless they are rebuilt: %s of %s, namely %s.", words.Count(files.MissingFiles), words.Count(files.Files), firstPaths(files))
	}
	if files.MissingOfBackups > 0 {
		s.add("Of those files, %s only in backups, which will be listed as lacking files.", isOrAre(files.MissingOfBackups))
	}
	if backups := p.MissingBackups(); len(backups) > 0 {
		s.add("These backups: %s.", someNames(backups))
	}
	if len(s.points) == 0 {
		s.add("Nothing.")
	} else if p.Store != nil && files.MissingFiles+files.GivenUpBefore+files.Total.UnsalvageableIngests == 0 {
		s.add("No file is missing from the store, of %s.", words.Count(files.Files))
	}
	s.print(w)
	printTableLosses(w, files)
	printUndone(w, undone, "afterwards, before writers replay what they wrote after them")
}

func isOrAre(n uint64) string {
	if n == 1 {
		return "1 is"
	}
	return words.Count(n) + " are"
}

func firstPaths(files *tampv1.StoreCheck) string {
	const named = 3
	paths := files.Missing[:min(named, len(files.Missing))]
	if files.MissingFiles > uint64(len(paths)) {
		return strings.Join(paths, ", ") + " and others"
	}
	return strings.Join(paths, ", ")
}

func printTableLosses(w io.Writer, files *tampv1.StoreCheck) {
	if len(files.Tables) == 0 {
		return
	}
	g := newGrid(w, "TABLE", "MISSING FILES", "ROWS AT RISK", "WHAT BECOMES OF IT")
	shown := files.Tables[:min(len(files.Tables), shownInPlan)]
	for _, t := range shown {
		g.row(t.Table, recoverplan.MissingFiles(t), recoverplan.RowsAtRisk(t), outlookOf(t))
	}
	if all := uint64(len(files.Tables)) + files.UnlistedTables; all > uint64(len(shown)) {
		g.row(fmt.Sprintf("(all %s)", words.Count(all)), recoverplan.MissingFiles(files.Total), recoverplan.RowsAtRisk(files.Total), outlookOf(files.Total))
	}
	_ = g.flush() // As with every other line, a failure to print is not a failure to recover.
	if recoverplan.RowsAtRisk(files.Total) > files.Total.LeftOutRows {
		fmt.Fprintln(w, "A table that lacks a file cannot be read until the file is put back, replayed, rebuilt or removed. This command removes none.")
	}
	fmt.Fprintln(w)
}

func outlookOf(t *tampv1.TableLoss) string {
	var parts []string
	say := func(n uint64, noun, fate string) {
		if n > 0 {
			parts = append(parts, words.Plural(n, noun)+" "+fate)
		}
	}
	say(t.LeftOutIngests, "write", "to salvage")
	say(t.UnsalvageableIngests, "write", "that cannot be salvaged")
	say(t.RebuildableFiles, "file", "to rebuild")
	say(t.PartialFiles, "file", "that may be only partly rebuilt")
	say(t.UntracedFiles, "file", "whose inputs have not been looked for")
	say(t.LostFiles, "file", "lost")
	for _, in := range t.Replays {
		parts = append(parts, fmt.Sprintf("replay %v of producer %q", wire.StrideTo(in.Sequence, in.From), in.Producer))
	}
	return strings.Join(parts, "; ")
}

// conditionsOf lists what the plan takes for granted, and Tamp cannot check.
func conditionsOf(p *recoverplan.Plan) *section {
	s := &section{heading: "Go ahead only if"}
	if len(p.Absent) > 0 {
		s.add("These members cannot be started, and will stay off: %s. If they can, start them instead, and nothing is lost.", someNames(p.Absent))
	} else if p.Kind == recoverplan.Override {
		s.add("The missing disks are gone for good. If one is only not mounted, mount it and restart its member instead.")
	}
	switch {
	case p.LeavesForGood:
		s.add("The old store%s is gone for good. Keep it out of reach if it comes back.", strings.TrimSuffix(" at "+p.Leaving, " at "))
	case p.Leaving != "":
		s.add("The store at %s may go on being used without this cluster. It is not told that the cluster has left, unless you add --old-store-gone.", p.Leaving)
	}
	if p.Adopts() {
		last := slices.MaxFunc(p.Shards, func(a, b *tampv1.ShardTakeover) int { return cmp.Compare(a.HeadUnixMs, b.HeadUnixMs) })
		if last.Head != "" {
			s.add("The store's history is the one that you want. It was last written at %s, by %s.", timeAndAge(time.UnixMilli(last.HeadUnixMs)), last.Writer)
		}
	}
	if p.Kind != recoverplan.Move && p.Store != nil {
		s.add(`No other copy of this cluster will run again. One that is only stopped would lose the store. For a rehearsal, use "tamp clone".`)
	}
	if p.Kind == recoverplan.Restore {
		s.add("This store is the most recent copy of the bucket, and nothing is still copying into it. Revocations and exports that it lacks are undone.")
	}
	return s
}

func otherChoicesOf(p *recoverplan.Plan) *section {
	s := &section{heading: "Other choices"}
	if p.Files().MissingFiles > 0 || p.GivesUpCommits() {
		s.add("If the missing objects still exist somewhere, copy them into the store first, and repeat this.")
	}
	if p.RolledBack() {
		s.add("If the store was rolled back on purpose, and writers can replay, restore its state instead: start the nodes on empty data folders, and add --store-endpoint.")
	}
	if p.Kind == recoverplan.Restore && !p.IsPast() {
		s.add("To go back to an earlier state, add --at TIME or --restore BACKUP.")
	}
	if p.Kind == recoverplan.Restore && len(p.Credentials) > 0 {
		s.add("To end every credential but the root one, add --old-credentials revoke.")
	}
	return s
}
