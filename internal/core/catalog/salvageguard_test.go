package catalog

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// upsert commits a run that depends on a read of the table as it is now.
func (c *backedUp) upsert(read uint64) *tampv1.Verdict {
	var result wire.Result
	result.Unpack(c.beginIngest(1).GetResult())
	result.Rare = &wire.RareResult{ReadVersion: &read}
	return c.do(&wire.Command{Op: &wire.Command_Result{Result: string(wire.AppendResult(nil, &result)) + result.Runs}}).GetVerdict()
}

func (c *backedUp) version() uint64 { return c.Reader().Table("t").Info().Version }

// salvageNext returns the obstacle to the first lost ingest, or "" if it has committed that.
func (c *backedUp) salvageNext() string {
	list := salvage.get(c.state.parts).Lists[0]
	step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_BEGIN, List: list.Number, Terms: c.applier.termsOf(list), Id: list.Ingests[0].Id}
	begun := c.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}})
	if begun.GetLease() == nil {
		return begun.GetSalvage().GetDid().GetObstacle()
	}
	step.Kind, step.Token = wire.SalvageStep_KIND_COMMIT, begun.GetLease().GetToken()
	return c.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}}).GetSalvage().GetDid().GetObstacle()
}

func TestASalvageKeepsTheGuardOfAnUpsert(t *testing.T) {
	for _, rival := range []bool{false, true} {
		t.Run(fmt.Sprint("the adopted history has an upsert too: ", rival), func(t *testing.T) {
			loser := newBackedUp()
			loser.do(loser.coldStart(1))
			loser.upsert(loser.version())
			head := loser.fork(t)
			for range 2 {
				if verdict := loser.upsert(loser.version()); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
					t.Fatal(verdict)
				}
			}
			head.do(head.coldStart(2))
			if head.do(head.beginIngest(1)); rival {
				head.upsert(head.version())
			}
			head.applier.inheritLost(loser.Catalog)
			head.applier.reincarnate(&wire.Reincarnate{Incarnation: 9})
			head.applier.enterPhase(chainstate.Open)
			head.Catalog = reloaded(t, head.Catalog)

			read := head.version()
			if listed := head.state.history.unsalvaged(); listed != 2 {
				t.Fatalf("%d ingests are listed", listed)
			}
			for range 2 {
				if obstacle := head.salvageNext(); (obstacle != "") != rival {
					t.Fatalf("the salvage's obstacle is %q", obstacle)
				}
			}
			if verdict := head.upsert(read); (verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_COMMITTED) != rival {
				t.Errorf("an upsert that read before the salvage hears %v", verdict)
			}
		})
	}
}

// A table from before level 5 takes engines' appends blindly until level 6. One such append lies between an upsert's read and its commit.
func TestAnUpsertThatSpansTheRiseToLevel6ConflictsWithABlindAppend(t *testing.T) {
	c := &backedUp{Catalog: NewAtLevel(wire.Level4, 0, 1, &tampv1.Settings{})}
	spec := &tampv1.TableSpec{Name: "t", Format: "f", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Iceberg: &tampv1.Iceberg{}}
	c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	c.riseTo(wire.Level5)
	read := c.version()
	c.do(c.beginIngest(1))
	underWay := c.beginIngest(1)
	c.riseTo(wire.Level6)
	if verdict := c.upsert(read); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_CONFLICT {
		t.Errorf("the upsert gets %v", verdict)
	}
	if verdict := c.do(underWay).GetVerdict(); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_LATE {
		t.Errorf("a blind append that was under way gets %v", verdict)
	}
	if verdict := c.upsert(c.version()); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Errorf("an upsert that has read again gets %v", verdict)
	}
}
