package onebox

import (
	"context"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Table is used as its writers, workers and operators would.
type Table struct {
	*Cluster
	Name  string
	Shard uint32
}

// Table names a table, which need not exist.
func (c *Cluster) Table(name string) Table {
	return Table{c, name, rules.ShardOf(name, c.Genesis.GetShards())}
}

// Create makes a table.
func (c *Cluster) Create(name string) Table {
	c.T.Helper()
	t := c.Table(name)
	t.Do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: name, Format: "f"}}}})
	return t
}

// Ask returns a command's outcome, or nil if a second brings none.
func (t Table) Ask(cmd *wire.Command) *wire.Outcome {
	t.Leader(t.Shard)
	ctx, cancel := context.WithTimeout(t.T.Context(), time.Second)
	defer cancel()
	return t.Try(ctx, t.Shard, cmd)
}

// Do fails the test unless a command is carried out.
func (t Table) Do(cmd *wire.Command) *wire.Outcome {
	t.T.Helper()
	outcome := t.Ask(cmd)
	if outcome == nil || outcome.Refusal != nil || outcome.Verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_INVALID {
		t.T.Fatalf("%v: %v", cmd, outcome)
	}
	return outcome
}

// Info describes the table, or is nil.
func (t Table) Info() (info *tampv1.Table) {
	t.Look(t.Shard, func(c *catalog.Reader) {
		if table := c.Table(t.Name); table != nil {
			info = table.Info()
		}
	})
	return info
}

// BeginIngest returns the command that asks for an ingest's lease.
func (t Table) BeginIngest() *wire.Command {
	return &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: t.Name}}}
}

// An Upload is one file under a lease.
type Upload struct {
	Path            string
	Commit, Release *wire.Command
}

// Upload puts a file of so many rows in the shard's store. It holds its own path.
func (t Table) Upload(lease *wire.Outcome, rows uint64) Upload {
	path, data := rules.Prefix(lease.Root, catalog.TableID(lease.TableId), lease.Lease.Token)+"f", make([]byte, 1<<10)
	copy(data, path)
	t.options.Stores[lease.Lease.Store.GetEndpoint()].Edit(func(d Disk) { d[path] = data })
	file := &tampv1.File{Path: path, Bytes: uint64(len(data)), Rows: rows, Checksum: new(checksumOf(data))}
	job := &tampv1.Job{Inputs: catalog.Unpack(lease.PackedInputs, lease.Root, catalog.TableID(lease.TableId))} // An ingest has none, and so no hash.
	result := rules.ResultOf(&tampv1.CommitRequest{Token: lease.Lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}, InputsHash: job.InputsHash()})
	return Upload{
		path, &wire.Command{Op: &wire.Command_Result{Result: result}},
		&wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: lease.Lease.Token}}},
	}
}

// Ingest commits so many files of one row.
func (t Table) Ingest(files int) (paths []string) {
	t.T.Helper()
	for range files {
		upload := t.Upload(t.Do(t.BeginIngest()), 1)
		t.Do(upload.Commit)
		paths = append(paths, upload.Path)
	}
	return paths
}

// Merge replaces all the table's files by one.
func (t Table) Merge() (output string) {
	t.T.Helper()
	upload := t.BeginMerge()
	t.Do(upload.Commit)
	return upload.Path
}

// BeginMerge does all of that but the commit.
func (t Table) BeginMerge() Upload {
	t.T.Helper()
	info := t.Info()
	grant := &wire.Grant{Table: info.GetId(), Session: info.GetId(), Call: info.GetVersion()}
	t.Look(t.Shard, func(c *catalog.Reader) {
		for run := range c.Table(t.Name).Runs {
			grant.Positions = append(grant.Positions, uint64(run.Position))
		}
	})
	return t.Upload(t.Do(&wire.Command{Op: &wire.Command_Grant{Grant: grant}}), info.GetRows())
}

// Drop drops the table.
func (t Table) Drop() {
	t.T.Helper()
	t.Do(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: t.Name, Id: t.Info().GetId()}}})
}

// PauseDeleting pauses or resumes it.
func (t Table) PauseDeleting(paused bool) {
	t.T.Helper()
	t.Do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: t.Name, DeletingPaused: &paused}}})
}

// WantFiles fails the test unless the first store has all of these, or none.
func (c *Cluster) WantFiles(present bool, paths ...string) {
	c.T.Helper()
	disk := c.Store.Copy()
	for _, path := range paths {
		if _, found := disk[path]; found != present {
			c.T.Fatalf("is %s in the store? %t. Shard 0 says %v", path, found, c.Status(0).GetChain())
		}
	}
}

// ResumeDropped resumes deleting in the dropped tables of this one's shard, which a recovery pauses.
func (t Table) ResumeDropped() {
	t.T.Helper()
	var resumes []*tampv1.AlterTableRequest
	t.Look(t.Shard, func(c *catalog.Reader) {
		for each := range c.TablesAfter(0) {
			if each.DroppedAndPaused() {
				resumes = append(resumes, &tampv1.AlterTableRequest{Table: each.Spec().GetName(), Id: uint64(each.ID()), Revision: each.Info().GetRevision(), DeletingPaused: new(false)})
			}
		}
	})
	for _, resume := range slices.Repeat(resumes, 2) { // The second is a retry, which must not reach a newer table of that name.
		t.Do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: resume}})
	}
}
