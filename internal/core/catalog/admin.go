package catalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// The limits of a shard.
	maxTables       = 1_000_000
	maxShardFormats = 256
)

// Apply fills these in, so a log replays the same only while they stay as they are.
var (
	defaultPolicy = &tampv1.Policy{
		FanIn: table.DefaultFanIn, FullRunBytes: 1 << 30, TargetFileBytes: 128 << 20,
		QuietMs: 600_000, MaxBacklogRuns: 250_000,
	}
	defaultSettings = &tampv1.Settings{
		LeaseMs: 10_000, DeleteDelayMs: 600_000, VerdictMemoryMs: 600_000,
		NoProgressMs: 600_000, MaxPinMs: 3_600_000, Root: "tamp",
		BackupEveryMs: 3_600_000, BackupsKept: 24, ShipEveryMs: 5000, Revision: 1,
	}
)

func init() {
	register[*wire.Command_Reincarnate]((*wire.Command).GetReincarnate, command[*wire.Reincarnate]{apply: (*Catalog).reincarnate})
	register[*wire.Command_CreateCredential]((*wire.Command).GetCreateCredential, command[*tampv1.CreateCredentialRequest]{
		gate:  (*Catalog).RefuseWrite,
		check: rules.CheckCredential[*tampv1.CreateCredentialRequest], apply: (*Catalog).createCredential,
	})
	register[*wire.Command_CopyCredential]((*wire.Command).GetCopyCredential, command[*tampv1.Credential]{
		check: rules.CheckCredential[*tampv1.Credential],
		apply: func(c *Catalog, copied *tampv1.Credential) *wire.Outcome { return c.credentials.Copy(copied) },
	})
	register[*wire.Command_RevokeCredential]((*wire.Command).GetRevokeCredential, command[*tampv1.RevokeCredentialRequest]{
		check: rules.CheckRevocation,
		apply: func(c *Catalog, req *tampv1.RevokeCredentialRequest) *wire.Outcome {
			return c.credentials.Revoke(req.GetName())
		},
	})
	register[*wire.Command_CancelJob]((*wire.Command).GetCancelJob, command[*tampv1.CancelJobRequest]{
		gate:  (*Catalog).RefuseWrite,
		check: rules.CheckNamed[*tampv1.CancelJobRequest], table: (*tampv1.CancelJobRequest).GetTable,
		work: workOnJobs[*tampv1.CancelJobRequest], apply: (*Catalog).cancelJob,
	})
}

func (c *Catalog) createTable(spec *tampv1.TableSpec, importName string) *wire.Outcome {
	spec = table.OverlayMessage(&tampv1.TableSpec{Policy: defaultPolicy}, spec)
	if spec.Iceberg != nil {
		spec.Iceberg = table.OverlayMessage(&tampv1.Iceberg{KeepMs: table.DefaultKeepMs, Strict: c.Level() >= wire.Level4 && spec.Restoring == ""}, spec.Iceberg)
		if spec.Iceberg.Creation != nil && !rules.IsCreation(spec.Restoring) {
			spec.Iceberg.Creation.UuidSeed = 0 // A restored copy is another table, and gets another UUID.
		}
	}
	spec.SafeDefaults = c.startsSafe(spec, importName)
	if refusal := table.JudgePacks(spec, false); refusal != nil {
		return refusal
	}
	t := c.Table(spec.GetName())
	switch {
	case t != nil && !proto.Equal(t.state.Spec, t.asCreated(spec)):
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS,
			"table %q exists with another format, format options, merge rule or policy", spec.GetName())
	case t == nil && len(c.byName) >= maxTables:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the shard holds %d tables, which is the limit", maxTables)
	case t == nil && c.formats[spec.GetFormat()] == 0 && len(c.formats) >= maxShardFormats:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "tables already have %d formats, which is the limit", maxShardFormats)
	case t == nil:
		c.lastTable++
		t = c.addTable(c.tableID(c.lastTable), withDownsamplingPaused(spec))
		c.indexDownsampling(t)
		c.indexPacks(t)
		if importName != "" {
			t.state.Importing, t.state.ImportName = true, importName
		}
		c.name(t)
		c.noteCopy(t)
	}
	return &wire.Outcome{Table: t.Info()}
}

// asCreated gives the spec of a repeated creation what Tamp has since set in the table's.
func (t *Table) asCreated(spec *tampv1.TableSpec) *tampv1.TableSpec {
	spec = table.OverlayMessage(spec, &tampv1.TableSpec{Schema: t.state.Spec.GetSchema()})
	spec.Downsampling, spec.SafeDefaults = t.state.Spec.GetDownsampling(), t.state.Spec.GetSafeDefaults()
	spec.Packs = cmp.Or(spec.Packs, t.state.Spec.GetPacks()) // A program that makes sure of its table at each start need not know of them.
	if spec.Iceberg != nil {
		spec.Iceberg.Strict = t.state.Spec.GetIceberg().GetStrict()
	}
	return spec
}

func (c *Catalog) name(t *Table) {
	c.byName[t.state.Spec.GetName()] = t.state.TableID
	c.formats[t.state.Spec.GetFormat()]++
}

func (c *Catalog) tableChanged(t *Table) {
	c.observer.TableChanged(t)
	for _, j := range jobsOf(t) {
		if j.lease == nil {
			c.observer.JobWaits(j)
		}
	}
}

func (c *Catalog) cancelJob(req *tampv1.CancelJobRequest) *wire.Outcome {
	t := c.Table(req.GetTable())
	if t == nil {
		return noTable(req.GetTable())
	}
	for _, j := range t.jobList {
		if j.ID == JobID(req.GetJob()) {
			c.cancel(j)
			return &wire.Outcome{Table: t.Info()}
		}
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND,
		"table %q has no job %d: it may have ended", req.GetTable(), req.GetJob())
}

// createCredential answers with what the other shards are to copy.
func (c *Catalog) createCredential(req *tampv1.CreateCredentialRequest) *wire.Outcome {
	outcome := c.credentials.Create(req)
	if outcome.Credential != nil {
		outcome.Credential = table.CloneMessage(outcome.Credential)
		outcome.Credential.Incarnation = c.Incarnation()
	}
	return outcome
}

// EndedIncarnations returns the values of Credential.Incarnation with which no more credentials will be made.
// It has none until history is lost.
func (c *Catalog) EndedIncarnations() []uint32 {
	ended := slices.Clone(c.incarnations[:len(c.incarnations)-1])
	if len(ended) > 0 {
		ended = append(ended, 0)
	}
	return ended
}

// pauseAgeing stops every rule that changes a table's rows for good, since a lost history may have ended it.
func (c *Catalog) pauseAgeing(t *Table) {
	if t.state.Retention != nil {
		t.state.Retention = table.CloneMessage(t.state.Retention)
		t.state.Retention.Paused = true
	}
	t.state.Spec, t.state.Joining = withDownsamplingPaused(t.state.Spec), table.WithJoiningPaused(t.state.Joining)
	c.pauseDeletions(t, true)
}

// reincarnate follows a loss of history. Tokens issued in the lost part would be issued again, and
// files that look like garbage may be all that is left of acknowledged rows.
func (c *Catalog) reincarnate(req *wire.Reincarnate) *wire.Outcome {
	if slices.Contains(c.incarnations, req.GetIncarnation()) {
		return &wire.Outcome{}
	}
	for _, j := range c.allJobs() {
		c.cancel(j)
	}
	for _, m := range c.Merges() {
		c.giveUp(m)
	}
	for _, l := range c.leasesWhere(func(*lease) bool { return true }) {
		c.noteLost(l)
		c.closeLease(l, lateVerdict)
	}
	c.closeAllBlocks()
	c.epoch++
	c.leaveIncarnation()
	c.incarnations = append(slices.Clip(c.incarnations), req.GetIncarnation())
	c.changeEachTable(func(t *Table) {
		t.state.Incarnation = req.GetIncarnation()
		t.state.DeletingPaused = !t.state.Dropped || c.pausesDropped(t)
		c.indexPacks(t)
		c.pauseAgeing(t)
		t.state.Revision++
	})
	if req.GetSuspendCredentials() {
		c.credentials.Suspend(c.Incarnation())
	}
	if c.HasStore() {
		c.setForgetful(true)
		c.enterPhase(chainstate.AwaitingTakeover)
	}
	return &wire.Outcome{}
}
