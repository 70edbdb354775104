package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Two files of four rows from a to z, whose pack has a slice on each side of m. Token 2 has the first, and job 3 is the second.
	grantOfFirstSlice = `grant {table: 64 positions: [1, 2] call: 1 build: "first" capability: "f+slices"
		round {may_slice: true parts {min_key: "a" max_key: "z" slices {bytes: 100} slices {bytes: 100 slice {from_key: "m"}}}}}`
	firstSlice  = `commit {#2 runs {file(2, x, 3, a, c, digest: 3)} shares {rows: 1 digest: 1} shares {rows: 2 digest: 2}}`
	secondGrant = `grant {table: 64 job: 3 call: 2 build: "second" capability: "f+slices"}`
	secondSlice = `commit {#3 runs {file(3, y, 5, m, z, digest: 27)} shares {rows: 3 digest: 9} shares {rows: 2 digest: 18}}`

	stagedPath = "tamp/00000001/64/2-x"
)

// slicedUpTo returns a catalog in which the first slice has been granted, and some more lines applied.
func slicedUpTo(t *testing.T, lines ...string) *backedUp {
	c := newBackedUp()
	begin := []string{`begin_ingest {table: "t"}`, `commit {#1 runs {file(1, a, 4, a, z, digest: 10)} runs {file(1, b, 4, a, z, digest: 20)}}`}
	applyLines(t, c.Catalog, slices.Concat(begin, []string{strings.ReplaceAll(grantOfFirstSlice, "\n", " ")}, lines)...)
	return c
}

func namesIn(c *Catalog) (names string) {
	if t := c.Reader().Table("t"); t != nil {
		for run := range t.Runs {
			for f := range run.EachFile() {
				names += f.Name
			}
		}
	}
	return names
}

func isOrphan(c *Catalog, path string) bool {
	return len(collect.NewSweep(c.Reader().Sweep([]TableID{64})).Orphans([]string{path})) > 0
}

func TestSlicesAreListedTogetherAndOutlastARestart(t *testing.T) {
	t.Parallel()
	c := reloaded(t, slicedUpTo(t, firstSlice).Catalog)
	version := c.Reader().Table("t").state.Version
	if names := namesIn(c); names != "ab" || isOrphan(c, stagedPath) || !isOrphan(slicedUpTo(t).Catalog, "tamp/00000001/64/1-stray") {
		t.Fatalf("with one slice of two, the table has %q, and its output is an orphan: %t", names, isOrphan(c, stagedPath))
	}
	if again := applyLines(t, c, firstSlice); again.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
		t.Errorf("a repeated result got %v", again)
	}
	applyLines(t, c, secondGrant)
	c = reloaded(t, c)
	applyLines(t, c, secondSlice)
	if c = reloaded(t, c); namesIn(c) != "xy" || c.Reader().Table("t").state.Version != version+1 || isOrphan(c, stagedPath) {
		t.Fatalf("after the last slice, version %d has %q", c.Reader().Table("t").state.Version, namesIn(c))
	}
	g := collect.OpenGarbage([]*table.GarbageFacts{c.reader.garbageOf(c.Reader().Table("t"))})[0]
	for record := range c.Reader().Table("t").state.Garbage.All {
		if removal := g.Removal(1, record); len(removal.Paths) != 2 || len(removal.Outputs) != 2 {
			t.Errorf("%v may go once %v are sound, which must be the outputs of both slices", removal.Paths, removal.Outputs)
		}
	}
}

func TestASlicesResultIsJudgedByItself(t *testing.T) {
	t.Parallel()
	for result, reason := range map[string]string{
		`runs {file(2, x, 3, a, m, digest: 3)} shares {rows: 1 digest: 1} shares {rows: 2 digest: 2}`:                    "outside the job's slice",
		`runs {file(2, x, 3, a, c, digest: 3)} shares {rows: 3 digest: 3}`:                                               "2 shared inputs",
		`runs {file(2, x, 3, a, c, digest: 3)} shares {rows: 3 digest: 3} shares {} shares {}`:                           "3 shares",
		`runs {file(2, x, 5, a, c, digest: 3)} shares {rows: 5 digest: 3} shares {}`:                                     "its whole file has 4",
		`runs {file(2, x, 3, a, c, digest: 3)} shares {rows: 1 digest: 1} shares {rows: 1 digest: 2}`:                    "rows do not add up",
		`runs {file(2, x, 3, a, c, digest: 3)} shares {rows: 1 digest: 1} shares {rows: 2 digest: 3}`:                    "digests do not add up",
		`runs {file(2, x, 3, a, c, digest: 3)} shares {rows: 1} shares {rows: 2 digest: 3}`:                              "lacks the digest",
		`runs {file(2, x, 3, a, c)} shares {rows: 1 digest: 1} shares {rows: 2 digest: 2}`:                               "no digest",
		`runs {file(2, x, 3, a, c, digest: 3)} shares {rows: 1 digest: 1} shares {rows: 2 digest: 2} dividing_keys: "b"`: "no dividing keys",
		`unchanged: true`: "unchanged",
	} {
		c := slicedUpTo(t).Catalog
		if got := applyLines(t, c, "commit {#2 "+result+"}").GetVerdict(); got.GetKind() != tampv1.VerdictKind_VERDICT_KIND_INVALID || !strings.Contains(got.GetReason(), reason) {
			t.Errorf("%s got %v, and not %q", result, got, reason)
		}
		if applyLines(t, c, firstSlice, secondGrant, secondSlice); namesIn(c) != "xy" {
			t.Errorf("after %s, the sound results leave %q", result, namesIn(c))
		}
	}
}

func TestSlicesThatDoNotAddUpAreNotListed(t *testing.T) {
	t.Parallel()
	for _, second := range []string{
		`commit {#3 runs {file(3, y, 4, m, z, digest: 27)} shares {rows: 2 digest: 9} shares {rows: 2 digest: 18}}`,
		`commit {#3 runs {file(3, y, 5, m, z, digest: 26)} shares {rows: 3 digest: 8} shares {rows: 2 digest: 18}}`,
	} {
		c := slicedUpTo(t, firstSlice, secondGrant).Catalog
		verdict := applyLines(t, c, second).GetVerdict()
		c = reloaded(t, c)
		if m := c.Reader().Merges()[0]; !strings.Contains(verdict.GetReason(), "do not add up") || namesIn(c) != "ab" || !isOrphan(c, stagedPath) || !m.BetweenRounds() || m.State().GetMaySlice() {
			t.Errorf("%s got %v, and leaves %q and the merge %v", second, verdict, namesIn(c), m.State())
		}
	}
}

// Each door is opened while one slice is staged and the other runs. The second then sends its result.
func TestEveryDoorThatEndsAnAttemptDiscardsTheStagedSlices(t *testing.T) {
	t.Parallel()
	lines := func(lines ...string) func(*testing.T, *backedUp) {
		return func(t *testing.T, c *backedUp) { applyLines(t, c.Catalog, lines...) }
	}
	alter := func(change string) func(*testing.T, *backedUp) {
		return lines(`alter_table {table: "t" ` + change + `}`)
	}
	handBack := func(then string) func(*testing.T, *backedUp) {
		return func(t *testing.T, c *backedUp) {
			c.Apply(entryOf(t, `release {#3}`, then))
		}
	}
	for name, door := range map[string]struct {
		open func(*testing.T, *backedUp)
		// The files that the table then has.
		left string
	}{
		"cancel":          {lines(`cancel_job {table: "t" job: 3}`), "ab"},
		"drop of a cell":  {alter(`drop {}`), ""},
		"drop of a table": {lines(`drop_table {table: "t" id: 64}`), ""},
		"retention":       {alter(`retention {seconds: 5 cutoff: 100}`), ""},
		"removal":         {alter(`remove {path: "tamp/00000001/64/1-a" force: true}`), "b"},
		"new capability":  {alter(`policy {weight: 999}`), "ab"},
		"blocked build":   {lines(`configure {settings {blocked {builds: "first"}}}`), "ab"},
		"lost history":    {lines(`reincarnate {incarnation: 2}`), "ab"},
		"quarantine":      {handBack(`narrow {job: 3 quarantine: 1}`), "ab"},
		"split":           {handBack(`narrow {job: 3}`), "ab"},
		"cuts instead":    {handBack(`narrow {job: 3 part_bytes: 10}`), "ab"},
		"move":            {func(_ *testing.T, c *backedUp) { c.applier.leaveStore(c.Reader().Settings().GetStore()) }, "ab"},
		"replacement": {lines(`begin_ingest {table: "t"}`,
			`commit {#4 runs {file(4, n, 8, a, z)} replace {table_id: 64 incarnation: 1 version: 1 cells {} read {written: 1}}}`), "n"},
		"rebuild": {lines(`begin_ingest {table: "t"}`,
			`commit {#4 runs {file(4, n, 4, a, z, digest: 10)} replaces: "tamp/00000001/64/1-a" rebuild: `+fmt.Sprint(tampv1.Rebuild(1))+`}`), "nb"},
	} {
		c := slicedUpTo(t, firstSlice, secondGrant)
		door.open(t, c)
		verdict := applyLines(t, c.Catalog, secondSlice).GetVerdict()
		if loaded := reloaded(t, c.Catalog); namesIn(loaded) != door.left || loaded.state.openTokens().Has(2) {
			t.Errorf("%s: the last slice got %v, and the table has %q. The first is still staged: %t", name, verdict, namesIn(loaded), loaded.state.openTokens().Has(2))
		}
	}
}

func TestStagedSlicesOutlastWhatARunningAttemptDoes(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		`alter_table {table: "t" merging_paused: true}`,
		`alter_table {table: "t" deleting_paused: true exported: true}`,
		`configure {settings {blocked {builds: "other"}}}`,
		`delete_rows {table: 64 deletion {request: 1} filter {keys {}}}`,
	} {
		c := slicedUpTo(t, firstSlice, secondGrant, line, secondSlice).Catalog
		if namesIn(reloaded(t, c)) != "xy" {
			t.Errorf("after %s, the table has %q", line, namesIn(c))
		}
		// A deletion that began meanwhile must still find its rows in the outputs.
		for run := range c.Reader().Table("t").Runs {
			for f := range run.EachFile() {
				if wanted := c.Reader().Table("t").state.WantedBy(run.Cell, 1)(run.Position, f); wanted != strings.HasPrefix(line, "delete_rows") {
					t.Errorf("after %s, a deletion wants %s: %t", line, f.Name, wanted)
				}
			}
		}
	}
}

func TestNoBackupOrCloneHasAStagedFile(t *testing.T) {
	t.Parallel()
	c := slicedUpTo(t, firstSlice)
	c.do(c.backUp()...)
	cloned, err := reloaded(t, c.Catalog).Offline().Clone(&tampv1.Genesis{Level: c.Reader().Level(), Incarnation: 7, Shards: 1, Settings: &tampv1.Settings{Root: "clone"}, ClonedFrom: &tampv1.Parent{Root: "tamp"}})
	if err != nil || cloned.Reader().Table("t").Files() != 2 || len(cloned.Reader().Merges()) > 0 {
		t.Fatal("a clone has other files than the inputs:", err)
	}
	applyLines(t, c.Catalog, secondGrant, secondSlice, `alter_table {table: "t" drop {}}`)
	var kept string
	for _, name := range c.Reader().Table("t").state.EachKeptFile {
		kept += name
	}
	if kept != "ab" {
		t.Errorf("the backup keeps %q, and not just the inputs", kept)
	}
}

func TestTheLastSliceListsNothingWhileTheStoreIsFenced(t *testing.T) {
	t.Parallel()
	c := slicedUpTo(t, `commit {#2 runs {file(2, x, 8, a, c, digest: 30)} shares {rows: 4 digest: 10} shares {rows: 4 digest: 20}}`, secondGrant, `configure {settings {store_fence: 1}}`)
	if verdict := applyLines(t, c.Catalog, `commit {#3 shares {} shares {}}`).GetVerdict(); verdict.GetReason() != fencedReason || namesIn(c.Catalog) != "ab" {
		t.Errorf("a slice without outputs got %v, and the table has %q", verdict, namesIn(c.Catalog))
	}
}

func TestADividedSliceLeavesTheFinishedOnesAsTheyAre(t *testing.T) {
	t.Parallel()
	divide := []string{firstSlice, `narrow {job: 3 divide_into: 2}`, `grant {table: 64 job: 4 call: 2 capability: "f+slices"}`}
	for _, keys := range []string{`"m"`, `"c"`, `["p", "q"]`} {
		if verdict := applyLines(t, slicedUpTo(t, divide...).Catalog, `commit {#3 dividing_keys: `+keys+`}`).GetVerdict(); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_INVALID {
			t.Errorf("the keys %s got %v", keys, verdict)
		}
	}
	c := reloaded(t, slicedUpTo(t, append(divide, `commit {#3 dividing_keys: "t"}`)...).Catalog)
	applyLines(t, c, `grant {table: 64 job: 6 call: 3 capability: "f+slices"}`, `grant {table: 64 job: 5 call: 4 capability: "f+slices"}`,
		`commit {#4 runs {file(4, z, 3, t, z, digest: 9)} shares {rows: 3 digest: 9} shares {}}`,
		`commit {#5 runs {file(5, y, 2, m, s, digest: 18)} shares {} shares {rows: 2 digest: 18}}`)
	if names := namesIn(reloaded(t, c)); names != "xyz" {
		t.Errorf("the table has %q", names)
	}
}

func TestOnlyAWorkerThatDeclaresSlicesGetsOne(t *testing.T) {
	t.Parallel()
	if outcome := applyLines(t, slicedUpTo(t).Catalog, `grant {table: 64 job: 3 call: 2}`); outcome.GetLease() != nil {
		t.Errorf("a plain worker got %v", outcome)
	}
}

// sliceCommand returns a command about slices, or nil for one of another kind.
func (s *scrambler) sliceCommand(t *Table) *wire.Command {
	job := pickOne(s, s.c.state.allJobs())
	switch n := s.IntN(30); {
	case n < 3 && t.Files() > 0:
		part := &wire.Part{MaxKey: []byte{99}}
		for key := 0; key < 22; key += s.IntN(15) {
			part.Slices = append(part.Slices, &wire.PartSlice{Slice: &tampv1.Slice{FromKey: []byte{byte(key)}, DivideInto: pickOne(s, []uint32{0, 0, 0, 3})}})
		}
		g := &wire.Grant{Table: uint64(t.ID()), Call: s.Uint64(), Capability: t.SliceCapability(), Round: &wire.MergeRound{MaySlice: true, Parts: []*wire.Part{part}}}
		for run := range t.RunsIn(Cell{}) {
			g.Positions = append(g.Positions, uint64(run.Position))
		}
		return &wire.Command{Op: &wire.Command_Grant{Grant: g}}
	case job == nil || job.Slice() == nil || n > 20:
		return nil
	case n == 3:
		return &wire.Command{Op: &wire.Command_Narrow{Narrow: &wire.Narrow{Job: uint64(job.ID), DivideInto: s.Uint32N(4), PartBytes: s.Uint64N(2), MaySlice: true}}}
	case job.lease == nil:
		return &wire.Command{Op: &wire.Command_Grant{Grant: &wire.Grant{Table: uint64(job.Table.ID()), Job: uint64(job.ID), Call: s.Uint64(), Capability: job.Needs()}}}
	}
	return s.resultOfSlice(job)
}

// resultOfSlice takes all of a file's rows to have its first key. At times it misses those of a shared file.
func (s *scrambler) resultOfSlice(j *Job) *wire.Command {
	req, keys := &tampv1.CommitRequest{Token: &tampv1.Token{Incarnation: s.c.Reader().Incarnation(), Counter: j.lease.counter}}, j.Slice().GetSlice()
	out := &tampv1.File{Path: j.Table.state.Path(Origin{Incarnation: s.c.Reader().Incarnation(), Counter: j.lease.counter}, "out"), Bytes: 100, Tombstones: new(uint64)}
	for _, run := range Unpack(j.inputs, "tamp", j.Table.ID()) {
		for _, f := range run.GetFiles() {
			share := &tampv1.Share{}
			if !keys.IsBelow(f.GetMinKey()) && s.IntN(100) > 0 {
				share.Rows, out.Rows, out.MinKey, out.MaxKey = f.GetRows(), out.Rows+f.GetRows(), f.GetMinKey(), f.GetMinKey()
			}
			if keys.Shares(f) {
				req.Shares = append(req.Shares, share)
			}
		}
	}
	if j.Divides() {
		req.Shares, req.DividingKeys = nil, [][]byte{{byte(s.IntN(25))}}[:s.IntN(2)]
	} else if out.Rows > 0 {
		req.Runs = []*tampv1.Run{{Files: []*tampv1.File{out}}}
	}
	return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
}

func TestAnyLogWithSlicesAppliesAlikeOnEveryReplica(t *testing.T) {
	t.Parallel()
	swaps := 0
	for seed := range uint64(20) {
		s := &scrambler{Rand: rand.New(rand.NewPCG(seed, 1)), c: New(0, 1, nil), slices: true}
		s.applyBesideAFollower(t, seed)
		for table := range s.c.Reader().TablesAfter(0) {
			for record := range table.state.Garbage.All {
				swaps += min(1, len(record.By.Also))
			}
		}
	}
	if swaps == 0 {
		t.Error("no seed swapped several slices")
	}
}

// An operator may delete what is unknown. After a cold start, that is every upload of an earlier token which no table lists.
func TestAStagedFileIsNeverCalledUnknown(t *testing.T) {
	t.Parallel()
	const running, stray = "tamp/00000001/64/3-y", "tamp/00000001/64/1-stray"
	c := slicedUpTo(t, firstSlice, secondGrant)
	c.state.history.spareUploads()
	for uncommitted, want := range map[bool][]string{false: {stray}, true: {running, stray}} {
		if unknown := c.Reader().Unknown(64, []string{stagedPath, running, stray}, uncommitted)(); !slices.Equal(unknown, want) {
			t.Errorf("with uncommitted uploads (%t), %v are unknown", uncommitted, unknown)
		}
	}
}

func TestTheLastSliceLooksForTheStagedFilesAndItsMergeEndsIfOneIsLost(t *testing.T) {
	t.Parallel()
	c := slicedUpTo(t, firstSlice).Catalog
	listed, _ := c.Reader().Jobs(c.Reader().Table("t"), &tampv1.ListJobsRequest{Staged: true}, 10)
	for _, job := range []*tampv1.Job{slices.Collect(listed)[0].GetJob(), applyLines(t, c, secondGrant).GetLease().GetJob()} {
		if staged := job.GetSlice().GetStaged(); len(staged) != 1 || staged[0].GetPath() != stagedPath {
			t.Errorf("the job has the staged files %v", staged)
		}
	}
	applyLines(t, c, `release {#3 cause: RELEASE_CAUSE_BAD_INPUT bad_path: "`+stagedPath+`"}`)
	if c = reloaded(t, c); namesIn(c) != "ab" || len(c.Reader().Merges()) > 0 || !isOrphan(c, stagedPath) {
		t.Errorf("the table has %q, and %d merges", namesIn(c), len(c.Reader().Merges()))
	}
}
