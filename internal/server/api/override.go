package api

import (
	"context"
	"fmt"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Override implements tampv1.TampServer.
func (s *Service) Override(ctx context.Context, req *tampv1.OverrideRequest) (*tampv1.NodeStatus, error) {
	if !req.GetSkipStoreCheck() {
		if err := s.checkSurvivors(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.node.Override(ctx); err != nil {
		return nil, statusOfFault(err)
	}
	return s.node.Status(), nil
}

// checkSurvivors refuses an override that would lose more than it must.
func (s *Service) checkSurvivors(ctx context.Context) error {
	survivors := backup.NewSurvivors(s.node.Genesis().GetClusterId())
	var waiting bool
	if err := s.node.PreviewOverride(ctx, func(c *catalog.Catalog) { survivors.Add(c); waiting = true }); err != nil || !waiting {
		return statusOfFault(err)
	}
	survivors.ReachesFirstShard = func() bool { return s.node.Reaches(catalog.BackupShard) }
	if s.node.Reaches(s.settingsShard(ctx, s.node.Genesis().GetShards())) {
		if settings, err := s.currentSettings(ctx); err == nil {
			survivors.Learn(settings)
		}
	}
	objection, err := survivors.Objection(ctx)
	switch {
	case ctx.Err() != nil:
		return statusOfFault(ctx.Err())
	case err != nil:
		objection = fmt.Sprintf("the surviving disks cannot be compared with the store: %v. Mend that, and try again", err)
	case objection == "":
		return nil
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
		"nothing was changed, because "+objection+". To override all the same, add --skip-store-check")
}
