package sim

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An archivist is an operator who asks for backups, exports some and deletes some. The shipped keepers do the rest.
// Once its work is done it deletes them all, so that the store can end with just the live files.
type archivist struct {
	*client
	making   *task
	madeLast bool
	// covered counts the silences from before that last backup.
	covered int
	// awaited has the calls that are making a backup, by request.
	awaited map[uint64]*task
}

func startArchivist(c *client) { (&archivist{client: c, awaited: map[uint64]*task{}}).rest() }

func (a *archivist) rest() {
	a.after(a.between(50*ms, 600*ms), func() {
		a.rest()
		if a.plan.archiving && !a.weather.healed && a.oneIn(2) && (!a.making.underWay() || a.oneIn(4)) {
			a.making = a.operate("a backup", a.create)
		}
		// After a fork a shard may have another register's tags, which end with the next backup. Uploads that a silence has spared go with it.
		if silences := a.silences; (a.forked && !a.madeLast || a.mustEndASilence()) && a.weather.tidying && !a.making.underWay() {
			a.making = a.operate("a last backup", func(ctx context.Context, by agent) error {
				err := a.create(ctx, by)
				if a.madeLast = err == nil; a.madeLast {
					a.covered = silences
				}
				return err
			})
		}
		h := a.leaderOf(a.groups[catalog.BackupShard])
		if h == nil || !a.plan.archiving && !a.weather.tidying {
			return
		}
		for _, hold := range catalog.Register(h.shard.Catalog().Reader().Backups()) {
			switch id := backup.IDOf(hold); {
			// After a fork, one that is running may take its whole hour to fail.
			case hold.GetState() != wire.BackupState_BACKUP_STATE_COMPLETE && (hold.GetEpoch() || !a.forked || !a.weather.tidying):
			// Its call would begin another, for as long as each was deleted before it had been seen.
			case a.weather.tidying && hold.GetState() == wire.BackupState_BACKUP_STATE_COMPLETE && a.awaited[hold.GetRequest()].underWay():
			case a.weather.tidying || a.oneIn(20):
				a.delete(id)
			case a.oneIn(10) && !a.weather.healed:
				a.export(id)
			}
		}
	})
}

// mustEndASilence asks for a further backup only while something is spared, since on slow disks every link may follow a silence.
func (a *archivist) mustEndASilence() bool {
	return a.wasSilent && a.silences > a.covered && (!a.madeLast || slices.ContainsFunc(a.groups, func(g *group) bool {
		h := a.leaderOf(g)
		return h != nil && h.shard.Catalog().Reader().SparesLapsed()
	}))
}

// create has the checker judge the backup's tables as answers to its call, so each must be a version from that time.
func (a *archivist) create(ctx context.Context, by agent) error {
	sent, request := a.now, a.Uint64()|1
	a.awaited[request] = &task{on: by.s}
	hold, err := backup.Create(ctx, by, by, backup.Begin(a.chainID(), request, a.storeClock()))
	delete(a.awaited, request)
	if err != nil {
		return err
	}
	a.reach("backup acknowledged")
	for _, spec := range a.plan.tables {
		shard := rules.ShardOf(spec.GetName(), a.plan.genesis.GetShards())
		list := &tampv1.ListFilesRequest{Table: spec.GetName()}
		read := &check.Read{Request: &check.Read_List{List: list}}
		if t := a.stateOfTag(shard, hold.GetParts()[shard]).Reader().Table(spec.GetName()); t != nil {
			read.Table, read.Runs, read.Scanned = t.Info(), runsOf(t), true
		}
		a.record(&check.Event{Client: a.name, SentNs: int64(sent), ReceivedNs: int64(a.now), What: &check.Event_Read{Read: read}})
	}
	return nil
}

func (a *archivist) export(id backup.ID) {
	a.operate("an export of "+id.String(), func(ctx context.Context, by agent) error {
		in, asked := a.store, a.now
		_, err := backup.Lend(ctx, by, by, id, &tampv1.BackupUses{Exported: true})
		if err == nil {
			a.noteExported(id, in, asked)
		}
		return err
	})
}

func (a *archivist) delete(id backup.ID) {
	a.letGo[id] = true
	a.endLoans()
	a.operate("the deletion of "+id.String(), func(ctx context.Context, by agent) error {
		_, err := backup.Log(ctx, by, backup.Delete(id, &tampv1.DeleteBackupRequest{Exported: true, Cloned: true}))
		return err
	})
}
