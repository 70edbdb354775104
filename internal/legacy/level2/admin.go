package level2

import (
	"slices"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

const (
	defaultFanIn = 10
	// The limits of a shard.
	maxTables       = 1_000_000
	maxShardFormats = 256
)

// Apply fills these in, so a log replays the same only while they stay as they are.
var (
	defaultPolicy = &tampv1.Policy{
		FanIn: defaultFanIn, FullRunBytes: 1 << 30, TargetFileBytes: 128 << 20,
		QuietMs: 600_000, MaxBacklogRuns: 250_000,
	}
	defaultSettings = &tampv1.Settings{
		LeaseMs: 10_000, DeleteDelayMs: 600_000, VerdictMemoryMs: 600_000,
		NoProgressMs: 600_000, MaxPinMs: 3_600_000, Root: "tamp",
		BackupEveryMs: 3_600_000, BackupsKept: 24, Revision: 1,
	}
)

// clone returns a deep copy, which is empty if m is nil.
func clone[M any, P interface {
	*M
	proto.Message
}](m P) P {
	out := P(new(M))
	proto.Merge(out, m)
	return out
}

// overlay returns base with the non-zero fields of changes in place of its own.
func overlay[M any, P interface {
	*M
	proto.Message
}](base, changes P) P {
	out := clone(base)
	proto.Merge(out, changes)
	return out
}

func (c *Catalog) createTable(spec *tampv1.TableSpec, importName string) *wire.Outcome {
	spec = overlay(&tampv1.TableSpec{Policy: defaultPolicy}, spec)
	t := c.byName[spec.GetName()]
	switch {
	case t != nil && !proto.Equal(t.spec, spec):
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS,
			"table %q exists with another format, format options, merge rule or policy", spec.GetName())
	case t == nil && len(c.byName) >= maxTables:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the shard holds %d tables, which is the limit", maxTables)
	case t == nil && c.formats[spec.GetFormat()] == 0 && len(c.formats) >= maxShardFormats:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "tables already have %d formats, which is the limit", maxShardFormats)
	case t == nil:
		c.lastTable++
		t = c.addTable(c.tableID(c.lastTable), spec)
		if importName != "" && c.AtLevel2() {
			t.importing, t.importName = true, importName
		}
		c.name(t)
	}
	return &wire.Outcome{Table: t.Info()}
}

func (c *Catalog) name(t *Table) {
	c.byName[t.spec.GetName()] = t
	c.formats[t.spec.GetFormat()]++
}

func (c *Catalog) cancelJob(req *tampv1.CancelJobRequest) *wire.Outcome {
	t := c.byName[req.GetTable()]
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
	outcome := c.credentials.Create(req, c.LostHistory())
	if outcome.Credential != nil && c.AtLevel2() {
		outcome.Credential = clone(outcome.Credential)
		outcome.Credential.Incarnation = c.Incarnation()
	}
	return outcome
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
	c.incarnations = append(slices.Clip(c.incarnations), req.GetIncarnation())
	for t := range c.TablesAfter(0) {
		c.touch(t)
		t.incarnation = req.GetIncarnation()
		t.deletingPaused = !t.dropped
		if t.retention != nil {
			t.retention = clone(t.retention)
			t.retention.Paused = true
		}
		t.revision++
	}
	if req.GetSuspendCredentials() {
		c.credentials.Suspend(c.Incarnation())
	}
	return &wire.Outcome{}
}
