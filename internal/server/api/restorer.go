package api

import (
	"context"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// checkRestorer refuses the table of a restore that has not had the cluster keep its backup. That is how programs from
// before deletions of rows work, and they would undo those unasked.
func (s *Service) checkRestorer(ctx context.Context, spec *tampv1.TableSpec) error {
	if rules.RestoredFrom(spec.GetRestoring()) == 0 {
		return nil
	}
	source := strings.Fields(spec.GetRestoring())[1]
	if _, err := backup.ParseTime(source); err == nil {
		return nil
	}
	held, err := s.ListHeldBackups(ctx, &tampv1.ListHeldBackupsRequest{})
	isKept := func(b *tampv1.Backup) bool {
		return b.GetId() == source && slices.Contains(b.GetUses().GetCopies(), spec.GetName())
	}
	if err != nil || slices.ContainsFunc(held.GetBackups(), isKept) {
		return err
	}
	return conflict("the cluster does not keep backup %s for this restore. A program of an earlier release could undo deletions of rows unasked: upgrade it, and repeat this", source)
}
