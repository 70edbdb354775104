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
	register[*wire.Command_Reincarnate]((*wire.Command).GetReincarnate, command[*wire.Reincarnate]{apply: (*applier).reincarnate})
	register[*wire.Command_CreateCredential]((*wire.Command).GetCreateCredential, command[*tampv1.CreateCredentialRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckCredential[*tampv1.CreateCredentialRequest], apply: (*applier).createCredential,
	})
	register[*wire.Command_CopyCredential]((*wire.Command).GetCopyCredential, command[*tampv1.Credential]{
		check: rules.CheckCredential[*tampv1.Credential],
		apply: func(ap *applier, copied *tampv1.Credential) *wire.Outcome { return ap.credentials.Copy(copied) },
	})
	register[*wire.Command_RevokeCredential]((*wire.Command).GetRevokeCredential, command[*tampv1.RevokeCredentialRequest]{
		check: rules.CheckRevocation,
		apply: func(ap *applier, req *tampv1.RevokeCredentialRequest) *wire.Outcome {
			return ap.credentials.Revoke(req.GetName())
		},
	})
	register[*wire.Command_CancelJob]((*wire.Command).GetCancelJob, command[*tampv1.CancelJobRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckNamed[*tampv1.CancelJobRequest], table: (*tampv1.CancelJobRequest).GetTable,
		work: workOnJobs[*tampv1.CancelJobRequest], apply: (*applier).cancelJob,
	})
}

func (ap *applier) createTable(spec *tampv1.TableSpec, importName string) *wire.Outcome {
	spec = table.OverlayMessage(&tampv1.TableSpec{Policy: defaultPolicy}, spec)
	if spec.Iceberg != nil {
		spec.Iceberg = table.OverlayMessage(&tampv1.Iceberg{KeepMs: table.DefaultKeepMs, Strict: ap.Level() >= wire.Level4 && spec.Restoring == ""}, spec.Iceberg)
		if spec.Iceberg.Creation != nil && !rules.IsCreation(spec.Restoring) {
			spec.Iceberg.Creation.UuidSeed = 0 // A restored copy is another table, and gets another UUID.
		}
	}
	spec.SafeDefaults = ap.startsSafe(spec, importName)
	if refusal := table.JudgePacks(spec, false); refusal != nil {
		return refusal
	}
	t := ap.tables.Table(spec.GetName())
	switch {
	case t != nil && !proto.Equal(t.state.Spec, t.asCreated(spec)):
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS,
			"table %q exists with another format, format options, merge rule or policy", spec.GetName())
	case t == nil && len(ap.tables.byName) >= maxTables:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the shard holds %d tables, which is the limit", maxTables)
	case t == nil && ap.tables.formats[spec.GetFormat()] == 0 && len(ap.tables.formats) >= maxShardFormats:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "tables already have %d formats, which is the limit", maxShardFormats)
	case t == nil:
		ap.lastTable++
		t = ap.addTable(ap.tableID(ap.lastTable), withDownsamplingPaused(spec))
		ap.tables.indexDownsampling(t)
		ap.tables.indexPacks(t)
		if importName != "" {
			t.state.Importing, t.state.ImportName = true, importName
		}
		ap.tables.name(t)
		ap.tables.noteCopy(t)
		if rules.RestoredFrom(spec.GetRestoring()) != 0 {
			ap.history.doubtOffsetsOf(t)
		}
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

func (ts *tableSet) name(t *Table) {
	ts.byName[t.state.Spec.GetName()] = t.state.TableID
	ts.namesInOrder.Set(t.state.Spec.GetName(), t.state.TableID)
	ts.formats[t.state.Spec.GetFormat()]++
}

func (ts *tableSet) unname(name string) {
	delete(ts.byName, name)
	ts.namesInOrder.Delete(name)
}

func (ap *applier) tableChanged(t *Table) {
	ap.observer.TableChanged(t)
	for _, j := range jobsOf(t) {
		if j.lease == nil {
			ap.observer.JobWaits(j)
		}
	}
}

func (ap *applier) cancelJob(req *tampv1.CancelJobRequest) *wire.Outcome {
	t := ap.tables.Table(req.GetTable())
	if t == nil {
		return noTable(req.GetTable())
	}
	for _, j := range t.jobList {
		if j.ID == JobID(req.GetJob()) {
			ap.cancel(j)
			return &wire.Outcome{Table: t.Info()}
		}
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND,
		"table %q has no job %d: it may have ended", req.GetTable(), req.GetJob())
}

// createCredential answers with what the other shards are to copy.
func (ap *applier) createCredential(req *tampv1.CreateCredentialRequest) *wire.Outcome {
	outcome := ap.credentials.Create(req)
	if outcome.Credential != nil {
		outcome.Credential = table.CloneMessage(outcome.Credential)
		outcome.Credential.Incarnation = ap.Incarnation()
	}
	return outcome
}

// EndedIncarnations returns the values of Credential.Incarnation with which no more credentials will be made.
// It has none until history is lost.
func (rd *Reader) EndedIncarnations() []uint32 {
	ended := slices.Clone(rd.incarnations[:len(rd.incarnations)-1])
	if len(ended) > 0 {
		ended = append(ended, 0)
	}
	return ended
}

// pauseAgeing stops every rule that changes a table's rows for good, since a lost history may have ended it.
func (ap *applier) pauseAgeing(t *Table) {
	if t.state.Retention != nil {
		t.state.Retention = table.CloneMessage(t.state.Retention)
		t.state.Retention.Paused = true
	}
	t.state.Spec, t.state.Joining = withDownsamplingPaused(t.state.Spec), table.WithJoiningPaused(t.state.Joining)
	ap.pauseDeletions(t, true)
}

// reincarnate follows a loss of history. Tokens issued in the lost part would be issued again, and
// files that look like garbage may be all that is left of acknowledged rows.
func (ap *applier) reincarnate(req *wire.Reincarnate) *wire.Outcome {
	if slices.Contains(ap.incarnations, req.GetIncarnation()) {
		return &wire.Outcome{}
	}
	for _, j := range ap.allJobs() {
		ap.cancel(j)
	}
	for _, m := range ap.jobs.Merges() {
		ap.giveUp(m)
	}
	for _, l := range ap.leases.leasesWhere(func(*lease) bool { return true }) {
		ap.noteLost(l)
		ap.closeLease(l, lateVerdict)
	}
	ap.closeAllBlocks()
	ap.history.doubtAllOffsets()
	ap.leases.cacheVersion++
	ap.leaveIncarnation()
	ap.incarnations = append(slices.Clip(ap.incarnations), req.GetIncarnation())
	ap.changeEachTable(func(t *Table) {
		t.state.Incarnation = req.GetIncarnation()
		t.state.DeletingPaused = !t.state.Dropped || ap.pausesDropped(t)
		ap.tables.indexPacks(t)
		ap.pauseAgeing(t)
		t.state.Revision++
	})
	if req.GetSuspendCredentials() {
		ap.credentials.Suspend(ap.Incarnation())
	}
	if ap.HasStore() {
		ap.history.setForgetful(true)
		ap.enterPhase(chainstate.AwaitingTakeover)
	}
	return &wire.Outcome{}
}
