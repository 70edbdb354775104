package api

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// KeepBackup implements tampv1.TampServer.
func (s *Service) KeepBackup(ctx context.Context, req *tampv1.KeepBackupRequest) (*tampv1.Backup, error) {
	id, err := backup.ParseID(req.GetId())
	switch {
	case err != nil && (req.GetId() != "" || !req.GetEnd()):
		return nil, badRequest(err)
	case req.GetUses().SizeVT() == 0:
		return nil, badRequest(errors.New("the request names no use"))
	case req.GetEnd():
		// A takeover that undoes this only keeps files for longer.
		return &tampv1.Backup{Id: req.GetId()}, s.endUses(ctx, id, req.GetUses())
	}
	if err := s.refuseHandedOver(ctx, req); err != nil {
		return nil, err
	}
	if req.Uses.Exported && len(req.Uses.Exports) == 0 && s.storesLevel4() {
		req.Uses.Exports = []int64{s.nameExport()}
	}
	hold, err := backup.Lend(ctx, chores.Machine{}, s, id, req.GetUses())
	if errors.Is(err, backup.ErrNotHeld) {
		return nil, refusalOfBackup(ctx, err)
	} else if err == nil {
		// An export that this misses will see the promise, and only lend its files.
		err = s.refuseHandedOver(ctx, req)
	}
	// Whoever has a use for a backup loads it.
	return s.vouchFor(ctx, hold, err, (*backup.Vault).FindComplete)
}

// refuseHandedOver keeps the cluster from promising files that another may delete.
func (s *Service) refuseHandedOver(ctx context.Context, req *tampv1.KeepBackupRequest) error {
	if req.MindsExports || !req.Uses.Exported && len(req.Uses.Clones) == 0 {
		return nil
	}
	var exported *tampv1.Table
	err := s.listTables(ctx, &tampv1.ListTablesRequest{DroppedAfterExport: true}, func(part *tampv1.ListTablesResponse) error {
		if i := slices.IndexFunc(part.Tables, (*tampv1.Table).HandedOver); i >= 0 {
			exported = part.Tables[i]
		}
		return nil
	})
	if exported == nil {
		return err
	}
	return conflict(`table %q was exported, so an importer may delete its files. If none has it, end that with "tamp resume --deleting --exported". `+
		`To do without that table, use a newer tamp, or give "minds_exports"`, exported.GetSpec().GetName())
}

// lastExport is the last tenth of a second that nameExport has used.
var lastExport atomic.Int64

// nameExport returns about the present time, in Unix ms. Its last two digits are the member's, so that no two exports share one.
func (s *Service) nameExport() int64 {
	for {
		last := lastExport.Load()
		if next := max(last+1, time.Now().UnixMilli()/100); lastExport.CompareAndSwap(last, next) {
			return next*100 + int64(s.node.ID()%100)
		}
	}
}

// refuseShared does for clones what the catalog does from level 4.
func (s *Service) refuseShared(ctx context.Context, id backup.ID, req *tampv1.DeleteBackupRequest) error {
	if !req.Cloned || s.storesLevel4() {
		return nil
	}
	held, err := s.ListHeldBackups(ctx, &tampv1.ListHeldBackupsRequest{})
	for _, b := range held.GetBackups() {
		if why := catalog.WhyShared(b.Uses); b.Id == id.String() && why != "" {
			return conflict("the backup %s", why)
		}
	}
	return err
}

// endUses leaves the use of a table that is being restored, since a use has only a name, and the request may be an earlier restore's.
// A restore asks for its backup once more after it has made its table. So if this look misses that, the catalog refuses the step.
func (s *Service) endUses(ctx context.Context, id backup.ID, asked *tampv1.BackupUses) error {
	for {
		step := backup.Unkeep(id, proto.CloneOf(asked))
		cmd := &wire.Command{Op: &wire.Command_Backup{Backup: step}}
		if _, err := s.route(cmd); err != nil {
			return err
		}
		if err := s.spareRestores(ctx, step); err != nil || step.Uses.SizeVT() == 0 {
			return err
		}
		if outcome, err := s.Log(ctx, catalog.BackupShard, cmd); outcome.GetRefusal().GetReason() != catalog.LaterRestore {
			return err
		}
	}
}

func (s *Service) spareRestores(ctx context.Context, step *wire.BackupStep) error {
	names := step.Uses.Copies
	if len(names) == 0 {
		return nil
	}
	held, err := s.ListHeldBackups(ctx, &tampv1.ListHeldBackupsRequest{})
	if err != nil {
		return err
	}
	step.CopyUses, step.Uses.Copies = held.GetCopyUses(), nil
	for _, name := range names {
		found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: name})
		if err != nil && status.Code(err) != codes.NotFound {
			return err
		}
		if found.GetTable().GetSpec().GetRestoring() == "" {
			step.Uses.Copies = append(step.Uses.Copies, name)
		}
	}
	return nil
}
