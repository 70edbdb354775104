package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A call waits this long for the store before it tells its client to try another node.
const storeTimeout = 10 * time.Second

// Init's check of the store outlasts the retries of one refused request, so that it can name the refusal.
const contractTimeout, contractTries = 9 * time.Second, 3

// OpenStore returns this node's one client of the store.
func (s *Service) OpenStore(config *tampv1.Store) (*s3store.Store, error) {
	return s.store.Open(config)
}

// CloseStore ends that client's idle connections.
func (s *Service) CloseStore() { s.store.Close() }

// storeTime returns the time by the store's clock, or by this node's in a cluster that has no store.
func (s *Service) storeTime(ctx context.Context) (time.Time, error) {
	settings, err := s.currentSettings(ctx)
	if err != nil || settings.GetStore().GetEndpoint() == "" {
		return time.Now(), err
	}
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return time.Time{}, err
	}
	now, err := backup.NewVault(chores.Machine{}, store, settings).Now(ctx)
	if err != nil && ctx.Err() == nil {
		return now, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the backup failed: "+err.Error())
	}
	return now, statusOfFault(err)
}

// checkContract refuses a new cluster a store that gives wrong answers, refuses a request, or does not answer.
func (s *Service) checkContract(ctx context.Context, settings *tampv1.Settings) error {
	if settings.GetStore().GetEndpoint() == "" || s.node.Genesis() != nil {
		return nil
	}
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return badRequest(err)
	}
	ctx, cancel := context.WithTimeout(ctx, contractTimeout)
	defer cancel()
	err = s3store.ErrInDoubt
	// Each try has a folder of its own.
	for tries := 0; tries < contractTries && errors.Is(err, s3store.ErrInDoubt); tries++ {
		err = chain.CheckContract(ctx, chores.Machine{}, store, cmp.Or(settings.GetRoot(), "tamp"))
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, chain.ErrContract):
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error())
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the check of the store failed: "+err.Error()+
		". The store must be up, the bucket must exist, and each node's keys must be allowed to write, read, list and delete under the root")
}

// FindObject implements tampv1.TampServer.
func (s *Service) FindObject(ctx context.Context, req *tampv1.FindObjectRequest) (*tampv1.FindObjectResponse, error) {
	table, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	if err != nil {
		return nil, err
	}
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return nil, err
	}
	if name, ok := rules.ParsePath(settings.GetRoot(), req.Path); !ok || uint64(name.Table) != table.GetTable().GetId() {
		return nil, badRequest(fmt.Errorf("%q is under no lease's prefix of table %q", req.Path, req.Table))
	}
	if settings.GetStore().GetEndpoint() == "" {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the cluster has no store")
	}
	store, err := s.OpenStore(settings.GetStore())
	if err == nil {
		asking, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_, err = store.Stat(asking, req.Path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, status.Errorf(codes.Unavailable, "cannot look in the store: %v", err)
	}
	return &tampv1.FindObjectResponse{Found: err == nil}, nil
}
