package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A sharedPack is a catalog whose tables "t" and "u" have packs, and one pack with a file for each. Neither file has committed.
type sharedPack struct {
	*backedUp
	t      *testing.T
	pack   packname.Pack
	leases [2]*wire.Outcome
}

var packTableNames = [2]string{"t", "u"}

func newSharedPack(t *testing.T) *sharedPack {
	c := &sharedPack{backedUp: newBackedUp(), t: t}
	c.do(c.coldStart(1))
	c.alter("t", "packs: true")
	applyLines(t, c.Catalog, `create_table {spec {name: "u" format: "f" merge_rule: MERGE_RULE_APPEND_ONLY packs: PACKS_ON}}`)
	for i, name := range packTableNames {
		c.leases[i] = c.begin(name, 0)
	}
	c.pack = packname.Pack{Incarnation: c.Reader().Incarnation(), First: c.state.lastCounter - 1, Last: c.state.lastCounter, Files: 2, Bytes: 2, Serial: 7}
	return c
}

func (c *sharedPack) alter(name, change string) *wire.Outcome {
	info := c.Reader().Table(name).Info()
	return applyLines(c.t, c.Catalog, fmt.Sprintf(`alter_table {table: %q id: %d revision: %d %s}`, name, info.Id, info.Revision, change))
}

func (c *sharedPack) begin(name string, owner uint64) *wire.Outcome {
	return c.do(&wire.Command{Owner: owner, Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: name}}})
}

func packedResult(begun *wire.Outcome, pack packname.Pack, numbers ...uint32) *tampv1.CommitRequest {
	req := &tampv1.CommitRequest{Token: begun.GetLease().GetToken()}
	for i, number := range numbers {
		name := packname.File{Pack: pack, Number: number, Offset: number, Bytes: 1, Plain: fmt.Sprint(i, ".sst")}.Name()
		path := rules.Prefix(begun.Root, TableID(begun.TableId), req.Token) + name
		req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1, Checksum: new(uint32)}}})
	}
	return req
}

func (c *sharedPack) send(req *tampv1.CommitRequest, owner uint64) *tampv1.Verdict {
	return c.do(&wire.Command{Owner: owner, Op: &wire.Command_Result{Result: rules.ResultOf(req)}}).GetVerdict()
}

func (c *sharedPack) commit(i int) {
	c.t.Helper()
	if v := c.send(packedResult(c.leases[i], c.pack, uint32(i)), 0); v.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		c.t.Fatalf("file %d gets %v", i, v)
	}
}

func (c *sharedPack) release(i int) {
	c.do(&wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: c.leases[i].GetLease().GetToken()}}})
}

// empty drops a table's cells, and reports all its garbage as collected, twice.
func (c *sharedPack) empty(i int) {
	c.alter(packTableNames[i], "drop {}")
	c.finishTidying()
	c.collect(c.Reader().Table(packTableNames[i]).ID())
}

func (c *sharedPack) collect(id TableID) {
	condemnAll(c.Catalog)
	report := &wire.Command{Op: &wire.Command_Collected{Collected: &wire.Collected{Table: uint64(id), Incarnation: c.Reader().Incarnation(), Through: 1 << 20}}}
	c.do(report, report)
}

// want also checks the counts, in a copy that has been saved and loaded.
func (c *sharedPack) want(fate collect.PackFate, mayGo bool, when string) {
	c.t.Helper()
	sweep := collect.PackSweep{PackFacts: reloaded(c.t, c.Catalog).Reader().PackFacts()}
	if err := c.Reader().Check(); err != nil || sweep.Fate(c.pack) != fate || sweep.MayDelete(c.pack, fate) != mayGo {
		c.t.Fatalf("%s, the pack's fate is %d, and it may go: %v (%v)", when, sweep.Fate(c.pack), sweep.MayDelete(c.pack, fate), err)
	}
}

func (c *sharedPack) reportDeleted() {
	c.do(&wire.Command{Op: &wire.Command_Packs{Packs: &wire.PackStep{Deleted: []string{c.pack.Path("tamp")}}}})
}

func (c *sharedPack) status() *tampv1.ShardStatus {
	s := &tampv1.ShardStatus{}
	c.Reader().Describe(s)
	return s
}

func TestAPackStaysUntilEachFileHasCommittedAndBeenCollected(t *testing.T) {
	t.Parallel()
	c := newSharedPack(t)
	c.want(collect.PackStays, false, "before any commit")
	c.commit(0)
	c.send(packedResult(c.leases[0], c.pack, 0), 0)
	c.empty(0)
	c.want(collect.PackStays, false, "while the second writer is paused")
	c.commit(1)
	c.do(c.backUp()...)
	c.empty(1)
	c.reportDeleted()
	c.want(collect.PackStays, false, "while a backup names the second file")
	c.end(c.Reader().Backups().GetLastId())
	c.want(collect.PackStays, false, "while that file is garbage")
	c.collect(c.Reader().Table("u").ID())
	c.alter("u", "deleting_paused: true")
	c.want(collect.PackIsSpent, true, "at the end")
	if c.reportDeleted(); c.status().Packs != 0 || reloaded(t, c.Catalog).Storage().Digest() != c.Storage().Digest() {
		t.Errorf("a record is left: %v", c.status())
	}
}

func TestAPackWithAFileThatNeverCommittedGoesAsAnOrphan(t *testing.T) {
	t.Parallel()
	for _, firstCommits := range []bool{true, false} {
		c := newSharedPack(t)
		if firstCommits {
			c.commit(0)
			c.empty(0)
		} else {
			c.release(0)
		}
		c.release(1)
		c.want(collect.PackIsOrphan, true, "once both tokens are closed")
		c.alter("u", "deleting_paused: true")
		c.want(collect.PackIsOrphan, false, "while a table with packs is paused")
		if kept := c.status().PacksKeptBy; firstCommits && !strings.Contains(kept, `table "u"`) {
			t.Errorf("status says that it is kept by %q", kept)
		}
		c.alter("u", "deleting_paused: false")
		c.do(c.coldStart(2))
		c.want(collect.PackIsEarlierUpload, false, "after a cold start")
	}
}

func TestAPackedFileCommitsOnlyOnceUnderItsOwnTokensAndCredential(t *testing.T) {
	t.Parallel()
	for want, try := range map[string]func(*sharedPack) *tampv1.Verdict{
		"committed before": func(c *sharedPack) *tampv1.Verdict { return c.send(packedResult(c.leases[1], c.pack, 0), 0) },
		"not one of this lease's": func(c *sharedPack) *tampv1.Verdict {
			return c.send(packedResult(c.begin("u", 0), c.pack, 1), 0)
		},
		"is not one of": func(c *sharedPack) *tampv1.Verdict {
			other := c.pack
			other.Shard++
			return c.send(packedResult(c.leases[1], other, 1), 0)
		},
		"another credential's": func(c *sharedPack) *tampv1.Verdict {
			first, second := c.begin("t", 0), c.begin("u", 2)
			other := packname.Pack{First: c.state.lastCounter - 1, Last: c.state.lastCounter, Files: 2, Bytes: 2}
			c.send(packedResult(first, other, 0), 0)
			return c.send(packedResult(second, other, 1), 2)
		},
		"same number": func(c *sharedPack) *tampv1.Verdict { return c.send(packedResult(c.leases[1], c.pack, 1, 1), 0) },
		"must have a checksum": func(c *sharedPack) *tampv1.Verdict {
			req := packedResult(c.leases[1], c.pack, 1)
			req.Runs[0].Files[0].Checksum = nil
			return c.send(req, 0)
		},
		"only an ingest that adds runs": func(c *sharedPack) *tampv1.Verdict {
			req := packedResult(c.leases[1], c.pack, 1)
			req.Replaces = "x"
			return c.send(req, 0)
		},
		"takes no packed files": func(c *sharedPack) *tampv1.Verdict {
			c.alter("u", "packs: false")
			return c.send(packedResult(c.leases[1], c.pack, 1), 0)
		},
		"a replay of a sequence": func(c *sharedPack) *tampv1.Verdict {
			c.Reader().Table("u").state.Producers.Set("p", table.Producer{Sequence: 1})
			req := packedResult(c.leases[1], c.pack, 1)
			req.Producer, req.Sequence = "p", 1
			return c.send(req, 0)
		},
		// Its writer has heard the refusal, and is committing plain files.
		"invalid earlier": func(c *sharedPack) *tampv1.Verdict {
			c.alter("u", "packs: false")
			c.send(packedResult(c.leases[1], c.pack, 1), 0)
			c.alter("u", "packs: true")
			return c.send(packedResult(c.leases[1], c.pack, 1), 0)
		},
	} {
		c := newSharedPack(t)
		c.commit(0)
		if v := try(c); v.GetKind() != tampv1.VerdictKind_VERDICT_KIND_INVALID || !strings.Contains(v.GetReason(), want) {
			t.Errorf("want %q, and got %v", want, v)
		}
		c.want(collect.PackStays, false, want)
		if r, _ := packs.of(c.state.parts).Find(c.pack); r.Known != 1 || r.IsComplete() {
			t.Errorf("%s: the record is %+v", want, r)
		}
	}
}

// A member of the fifth release sees only the fault.
func TestBelowLevel5APackedResultIsRefusedForItsFault(t *testing.T) {
	t.Parallel()
	c := &sharedPack{backedUp: &backedUp{Catalog: NewAtLevel(wire.Level4, 0, 1, nil)}, t: t}
	applyLines(t, c.Catalog, `create_table {spec {name: "t" format: "f"}}`)
	begun := c.begin("t", 0)
	v := c.send(packedResult(begun, packname.Pack{First: c.state.lastCounter, Last: c.state.lastCounter, Files: 1, Bytes: 1}, 0), 0)
	if v.GetReason() != rules.FaultOfPacked || v.GetPacksRefused() || c.Reader().OpenLeases() != 1 {
		t.Errorf("it gets %v", v)
	}
	for _, cmd := range entryOf(t, `alter_table {table: "t" packs: true}`, `create_table {spec {name: "u" format: "f" packs: PACKS_ON}}`).Commands {
		if StateLevel(cmd); c.Reader().RefuseAboveLevel(cmd) == nil {
			t.Errorf("%v may be logged", cmd)
		}
	}
}

func TestARewindChangesNoCount(t *testing.T) {
	t.Parallel()
	c := newSharedPack(t)
	beforeBoth := reloaded(t, c.Catalog)
	c.send(packedResult(c.leases[0], c.pack, 0, 1), 0)
	beforeMerge := reloaded(t, c.Catalog)
	c.release(1)
	c.alter("t", "drop {}")
	c.finishTidying()
	for _, past := range []*Catalog{beforeMerge, beforeBoth, beforeMerge} {
		c.rewindTo(t, past)
		c.want(collect.PackStays, false, "after a rewind")
	}
	c.empty(0)
	c.want(collect.PackIsSpent, true, "at the end")
	if err := c.Offline().Rewind(beforeMerge); err == nil {
		t.Error("a rewind takes back collected files, since their pack is still there")
	}
}

func TestATableThatIsRewoundToBeforeItsPacksStillCountsThem(t *testing.T) {
	t.Parallel()
	c := &sharedPack{backedUp: newBackedUp(), t: t}
	past := reloaded(t, c.Catalog)
	c.alter("t", "packs: true")
	c.leases[0] = c.begin("t", 0)
	c.pack = packname.Pack{Incarnation: 1, First: c.state.lastCounter, Last: c.state.lastCounter, Files: 1, Bytes: 1}
	c.commit(0)
	c.rewindTo(t, past)
	c.collect(c.Reader().Table("t").ID())
	c.want(collect.PackIsSpent, true, "at the end")
}

func TestAPackOfALostCommitStaysAndItsSalvageIsPlain(t *testing.T) {
	t.Parallel()
	loser := newSharedPack(t)
	c := &sharedPack{backedUp: loser.fork(t), t: t, pack: loser.pack, leases: loser.leases}
	loser.commit(1)
	c.do(c.coldStart(2))
	c.applier.inheritLost(loser.Catalog)
	c.commit(0)
	c.release(1)
	c.do(&wire.Command{Op: &wire.Command_Earlier{Earlier: c.Reader().DueEarlierPass().Counted}})
	c.empty(0)
	c.want(collect.PackIsEarlierUpload, false, "once the file that was kept is collected")
	if c.Reader().DueEarlierPass() == nil || !strings.Contains(c.status().PacksKeptBy, "tamp salvage") {
		t.Errorf("it is not counted again, or status says %q", c.status().PacksKeptBy)
	}
	list := salvage.get(c.state.parts).Lists[0]
	step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_BEGIN, List: list.Number, Id: list.Ingests[0].Id, Terms: c.applier.termsOf(list)}
	begun := c.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}})
	step.Kind, step.Token = wire.SalvageStep_KIND_COMMIT, begun.GetLease().GetToken()
	c.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}})
	if got, want := slices.Collect(c.Reader().Table("u").Image().Known), rules.Prefix("tamp", c.Reader().Table("u").ID(), step.Token)+"0.sst"; !slices.Equal(got, []string{want}) {
		t.Errorf("the table has %q, not %q", got, want)
	}
	c.want(collect.PackIsEarlierUpload, false, "after the salvage")
}

func TestOneRemovalOfUploadsReachesAPackThatAFileStillKept(t *testing.T) {
	t.Parallel()
	for _, recoversAgain := range []bool{false, true} {
		c := newSharedPack(t)
		c.do(c.coldStart(2))
		c.commit(0)
		c.release(1)
		remove := &wire.EarlierStep{Kind: wire.EarlierStep_KIND_REMOVE, FirstCounter: c.state.history.firstCounter(), Pass: 1}
		c.do(&wire.Command{Op: &wire.Command_Earlier{Earlier: remove}})
		c.do(&wire.Command{Op: &wire.Command_Earlier{Earlier: c.Reader().DueEarlierPass().Counted}})
		c.want(collect.PackStays, false, "while its file is live")
		if c.empty(0); recoversAgain {
			c.begin("t", 0)
			c.do(c.coldStart(3))
			c.want(collect.PackIsEarlierUpload, false, "after another recovery")
		} else if c.want(collect.PackIsOrphan, true, "once that file is collected"); c.Reader().DueEarlierPass() != nil || c.status().PacksKeptBy != "" {
			t.Errorf("it is counted again, or status says %q", c.status().PacksKeptBy)
		}
	}
}

func TestASpentPackOfAnEarlierEpochStaysWhileTheStoreLacksFiles(t *testing.T) {
	t.Parallel()
	c := newSharedPack(t)
	for i := range 2 {
		c.commit(i)
		c.empty(i)
	}
	c.do(c.coldStart(2))
	c.want(collect.PackIsSpent, true, "after a cold start")
	givenUpFiles.set(c.state.parts, &wire.GivenUpFiles{Unreadable: []*wire.Unreadable{{Table: rules.MaxShards, Files: 1}}})
	c.want(collect.PackIsSpent, false, "while an output may be missing")
}

func TestRowsAreNotErasedWhileANeighbourKeepsTheirPack(t *testing.T) {
	t.Parallel()
	c := newSharedPack(t)
	c.commit(0)
	c.commit(1)
	c.empty(0)
	c.alter("t", "packs: false")
	c.act(t, "delete finish")
	if d := c.lastDeletion(); !strings.Contains(d.KeptBy, c.pack.Path("tamp")) || !strings.Contains(d.KeptBy, `table "u"`) {
		t.Errorf("the deletion is %v", d)
	}
	id := c.Reader().Table("t").ID()
	c.do(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: uint64(id)}}})
	passTheDelay(c.Catalog)
	if remains := c.Reader().Remains(id, 0); !strings.Contains(remains.KeptBy, "pack") {
		t.Errorf("of the dropped table, there remains %v", remains)
	}
	c.empty(1)
	c.reportDeleted()
	if passTheDelay(c.Catalog); !c.state.tables.forgotten(id) {
		t.Error("the dropped table is never forgotten")
	}
}

// The file of u may be a replay of rows that u has deleted.
func TestASearchFindsAPackWithAFileThatNeverCommitted(t *testing.T) {
	t.Parallel()
	c := newSharedPack(t)
	isStray := func(lastCounter uint64) bool {
		return c.Reader().Inventory(c.Reader().Table("u").ID()).JudgePack(c.pack, lastCounter) != AccountedFor
	}
	unrecorded := isStray(c.state.lastCounter)
	c.commit(0)
	partial, later := isStray(c.state.lastCounter), isStray(c.pack.First-1)
	c.commit(1)
	if whole := isStray(c.state.lastCounter); !unrecorded || !partial || later || whole {
		t.Errorf("unrecorded: %v; partly committed: %v; later than the purge: %v; wholly committed: %v", unrecorded, partial, later, whole)
	}
}

func TestPacksEndOnlyAtTheRevisionThatWasFoundClear(t *testing.T) {
	t.Parallel()
	c := newSharedPack(t)
	end := func(revision uint64) tampv1.Packs {
		c.do(&wire.Command{Op: &wire.Command_Packs{Packs: &wire.PackStep{UnpackedTable: uint64(c.Reader().Table("t").ID()), UnpackedRevision: revision}}})
		return c.Reader().Table("t").Spec().GetPacks()
	}
	refusesOldPrograms := func() bool {
		_, err := listing.Judge(c.Reader().Table("t").Image(), &tampv1.ListFilesRequest{})
		if (err != nil) != (c.Reader().Table("t").NeededOfWorkers() == "f"+table.PacksCapability) {
			t.Errorf("a listing gets %v, and workers need %q", err, c.Reader().Table("t").NeededOfWorkers())
		}
		return err != nil
	}
	if end(c.Reader().Table("t").Info().Revision) != tampv1.Packs_PACKS_ON {
		t.Error("they end unasked")
	}
	first := c.alter("t", "packs: false").GetTable().GetRevision()
	c.alter("t", "packs: true")
	second := c.alter("t", "packs: false").GetTable().GetRevision()
	for _, change := range []string{"iceberg {}", "deleting_paused: true exported: true"} {
		if refusal := c.alter("t", change).GetRefusal(); !strings.Contains(refusal.GetReason(), "--no-packs") {
			t.Errorf("%s gets %v", change, refusal)
		}
	}
	if end(first) != tampv1.Packs_PACKS_ENDING || !refusesOldPrograms() || end(second) != tampv1.Packs_PACKS_OFF || refusesOldPrograms() {
		t.Errorf("they end as %v", c.Reader().Table("t").Spec())
	}
	c.alter("t", "deleting_paused: true exported: true")
	if c.alter("t", "packs: true").GetRefusal() == nil {
		t.Error("an exported table gets packs")
	}
}
