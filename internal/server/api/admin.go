package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/takeover"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// CreateTable implements tampv1.TampServer.
func (s *Service) CreateTable(ctx context.Context, req *tampv1.CreateTableRequest) (*tampv1.Table, error) {
	if req.GetSpec().GetSchema() != "" {
		if _, err := schemaOf(req.Spec); err != nil {
			return nil, err
		}
	}
	// A restore takes a table as it was.
	if spec := req.GetSpec(); spec.GetFormat() == parquetFormat && spec.GetRestoring() == "" {
		schema, err := columns.OfTable(spec, columns.Load)
		if err == nil && spec.Schema == "" { // So does an import of an export, whose spec has a schema.
			err = columns.CheckCount(len(schema.Columns))
		}
		if err != nil {
			return nil, badRequest(err)
		}
	}
	if err := checkPublished(req.Spec, req.GetSpec().GetRestoring() == ""); err != nil {
		return nil, err
	}
	if published := req.GetSpec().GetIceberg(); published != nil && !s.storesLevel4() {
		published.Strict = false // The spec is from another cluster, and a member of this one may not know the field.
	}
	if req.Spec.GetSafeDefaults() && !s.isAtLevel5() {
		req.Spec.SafeDefaults = false // The same goes for this one. "tamp upgrade defaults" sets it again.
	}
	if err := s.checkRestorer(ctx, req.Spec); err != nil {
		return nil, err
	}
	if _, err := loosen(req.Spec); err != nil {
		return nil, err
	}
	// The door may send a command more than once, so every one names the drop that it follows.
	for droppedID := req.GetDroppedId(); ; {
		guarded := &tampv1.CreateTableRequest{Spec: req.Spec, DroppedId: new(droppedID), ImportName: req.ImportName}
		outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: guarded}})
		droppedID = outcome.GetRefusal().GetDroppedId()
		if droppedID == 0 || req.DroppedId != nil {
			return outcome.GetTable(), err
		}
		if outcome.GetNameDropped() {
			return nil, statusOfRefusal(&tampv1.Refusal{
				Code: tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, DroppedId: droppedID,
				Reason: fmt.Sprintf("table %q was dropped, and this may be a repeat of the request that made it: to make it again, add dropped_id=%d, or upgrade the client",
					req.GetSpec().GetName(), droppedID),
			})
		}
	}
}

// AlterTable implements tampv1.TampServer.
func (s *Service) AlterTable(ctx context.Context, req *tampv1.AlterTableRequest) (*tampv1.Table, error) {
	cmd, err := s.alteration(ctx, req)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkAll(req.Drop, true), checkAll(req.Merge, false), checkAll(req.Remove.GetIn(), false)); err != nil {
		return nil, badRequest(err)
	}
	err = s.checkRangeStart(ctx, req.Table, req.Drop, func() (bool, error) {
		now, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
		return now.GetTable().GetRevision() > req.Revision, err
	})
	if err != nil {
		return nil, err
	}
	return s.alter(ctx, req, cmd)
}

func (s *Service) alter(ctx context.Context, req *tampv1.AlterTableRequest, cmd *wire.Command) (*tampv1.Table, error) {
	if err := s.checkRetention(ctx, req); err != nil {
		return nil, err
	}
	if err := s.completeDownsampling(ctx, req, cmd); err != nil {
		return nil, err
	}
	s.locateRemoval(ctx, req, cmd)
	if err := s.checkNoStrayInputs(ctx, req, cmd.FoundInputs); err != nil {
		return nil, err
	}
	outcome, err := s.alterAndEndFolds(ctx, cmd)
	if err == nil && req.Exported != nil {
		err = s.promise(ctx, rules.ShardOfTableID(catalog.TableID(outcome.GetTable().GetId())), "the change of the export's mark")
	}
	if err == nil && outcome.GetTotalsLag() {
		// The change stands even if this read fails.
		if now, _ := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table}); now.GetTable().GetId() == outcome.GetTable().GetId() {
			return now.GetTable(), nil
		}
	}
	return outcome.GetTable(), err
}

// locateRemoval searches for a file to remove and for its inputs, so that every replica's loop need not. If this node cannot read
// the table, they do.
func (s *Service) locateRemoval(ctx context.Context, req *tampv1.AlterTableRequest, cmd *wire.Command) {
	genesis := s.node.Genesis()
	if req.Remove == nil || genesis == nil {
		return
	}
	var image *table.Image
	err := s.withTable(ctx, rules.ShardOf(req.Table, genesis.Shards), req.Table, func(_ *catalog.Reader, t *catalog.Table) { image = t.Image() })
	if err == nil {
		req.Remove.In, cmd.FoundInputs = image.Locate(req.Remove)
	}
}

// checkAll keeps a bound that was left out, or is null, from widening a drop to the whole table.
func checkAll(cells *tampv1.Cells, dropping bool) error {
	if cells == nil {
		return nil
	}
	narrowed := cells.Partition != nil || cells.MinWindow != nil || cells.MaxWindow != nil
	if cells.All && narrowed {
		return errors.New(`the request names all cells, and also a partition or a window; leave out "all" or the rest`)
	}
	if dropping && !cells.All && !narrowed {
		return errors.New(`the drop names no partition and no window; to drop every row of the table, set "all"`)
	}
	return nil
}

// DropTable implements tampv1.TampServer.
func (s *Service) DropTable(ctx context.Context, req *tampv1.DropTableRequest) (*tampv1.Table, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_DropTable{DropTable: req}})
	return outcome.GetTable(), err
}

// CancelJob implements tampv1.TampServer.
func (s *Service) CancelJob(ctx context.Context, req *tampv1.CancelJobRequest) (*tampv1.Table, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_CancelJob{CancelJob: req}})
	return outcome.GetTable(), err
}

// Init implements tampv1.TampServer.
func (s *Service) Init(ctx context.Context, req *tampv1.InitRequest) (*tampv1.NodeStatus, error) {
	// Unlike the codec, this checks that strings are UTF-8. Every status repeats the genesis.
	if _, err := proto.Marshal(req); err != nil {
		return nil, badRequest(err)
	}
	if err := checkStore(req.GetGenesis().GetSettings().GetStore()); err != nil {
		return nil, err
	}
	if err := rules.CheckStoreLeaseConsent(req.GetGenesis().GetSettings(), req.GetGenesis().GetAcceptDataLoss()); err != nil {
		return nil, badRequest(err)
	}
	if settings := req.GetGenesis().GetSettings(); settings != nil && req.GetGenesis().GetLevel() < wire.Level5 {
		if settings.StoreLeaseMs != nil {
			return nil, badRequest(errors.New("a member's release has no store lease: upgrade it, or leave that setting out"))
		}
		if settings.MendAfterMs != nil {
			return nil, badRequest(errors.New("a member's release has no --mend-after: upgrade it, or leave that setting out"))
		}
	}
	if err := takeover.CheckGenesis(req.GetGenesis()); err != nil {
		return nil, statusOfProcedure(ctx, err)
	}
	if err := s.checkContract(ctx, req.GetGenesis().GetSettings()); err != nil {
		return nil, err
	}
	if err := s.found(ctx, req); err != nil {
		return nil, err
	}
	return s.node.Status(), nil
}

// checkStore refuses a store that no worker could open. It sends no request.
func checkStore(store *tampv1.Store) error {
	if store.GetEndpoint() == "" {
		return nil
	}
	if _, err := s3store.Open(store); err != nil {
		return badRequest(err)
	}
	return nil
}

func (s *Service) command(ctx context.Context, cmd *wire.Command) (*wire.Outcome, error) {
	call, err := s.route(cmd)
	if err != nil {
		return nil, err
	}
	return s.perform(ctx, call)
}

func (s *Service) route(cmd *wire.Command) (call door.Call, err error) {
	genesis, err := s.genesis()
	if err != nil {
		return call, err
	}
	call, refusal := door.Route(0, cmd, genesis.Shards)
	if refusal != nil {
		return call, statusOfRefusal(refusal)
	}
	return call, nil
}

// perform returns the first call's outcome or, with an error, the first that was refused.
func (s *Service) perform(ctx context.Context, calls ...door.Call) (*wire.Outcome, error) {
	outcomes, err := s.exchange(ctx, ownerOf(ctx), calls)
	if err != nil {
		return nil, err
	}
	for _, o := range outcomes {
		if o.Refusal != nil {
			return o, statusOfRefusal(o.Refusal)
		}
	}
	return outcomes[0], nil
}
