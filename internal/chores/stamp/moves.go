package stamp

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// A store that a cluster has left still has its stamps. An override from a disk that missed the move would take it for the
// right one, so the move leaves a note there:
//
//	ROOT/stamps/CLUSTER/left-STORE_ACCEPTED

// ErrLeft means that a catalog is from before a move of the store.
var ErrLeft = errors.New(`the cluster has moved to another store since, which has the later backups, exports and revocations: give its address with "tamp config set --store-endpoint"`)

func (r Records) left() string { return fmt.Sprintf("%s/stamps/%016x/left-", r.Root, r.Cluster) }

// NoteLeft says that the cluster has left this store, in the change of settings that gave store_accepted this value.
func (r Records) NoteLeft(ctx context.Context, storeAccepted uint64) error {
	return putEmpty(ctx, r.Store, fmt.Sprint(r.left(), storeAccepted))
}

// Left reports whether the cluster left this store after its settings had this store_accepted.
func (r Records) Left(ctx context.Context, storeAccepted uint64) (bool, error) {
	notes, err := r.leftAfter(ctx, storeAccepted)
	return len(notes) > 0, err
}

func (r Records) leftAfter(ctx context.Context, storeAccepted uint64) (notes []string, err error) {
	err = r.Store.Walk(ctx, r.left(), func(object s3store.Entry) {
		if at, err := strconv.ParseUint(strings.TrimPrefix(object.Path, r.left()), 10, 64); err == nil && at > storeAccepted {
			notes = append(notes, object.Path)
		}
	})
	return notes, err
}

// dropOthersLeaving follows a stamp. It removes the notes of moves that shard 0 never decided, which a rehearsal has left.
func (s *Stamper) dropOthersLeaving(ctx context.Context, v view) error {
	if s.id != catalog.BackupShard || !v.everTied() {
		return nil
	}
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return err
	}
	notes, err := s.records(store, v).leftAfter(ctx, v.settings.GetStoreAccepted())
	if err != nil || len(notes) == 0 {
		return err
	}
	// A move is decided before its note is written.
	var now view
	if err := s.shard.Read(ctx, s.into(&now)); err != nil || now.settings.GetStoreAccepted() != v.settings.GetStoreAccepted() {
		return err
	}
	// Any that are left are found again next time.
	store.Delete(ctx, notes)
	return nil
}

// A move and an operator's acceptance of a store both raise store_accepted, but only the second gives up what the store lacks.
// So a move that was checked first leaves a note in the new store:
//
//	ROOT/stamps/CLUSTER/moved-STORE_ACCEPTED-HASH   the hash is of the address, so that a move that failed is taken for no later change

func (r Records) moves() string { return fmt.Sprintf("%s/stamps/%016x/moved-", r.Root, r.Cluster) }

func (r Records) moved(storeAccepted uint64, endpoint string) string {
	return r.moves() + moveName(storeAccepted, endpoint)
}

func moveName(storeAccepted uint64, endpoint string) string {
	return fmt.Sprintf("%d-%016x", storeAccepted, xxhash.Sum64String(endpoint))
}

// NoteMove says that the change of settings to these values is only a move.
func (r Records) NoteMove(ctx context.Context, storeAccepted uint64, endpoint string) error {
	return putEmpty(ctx, r.Store, r.moved(storeAccepted, endpoint))
}

// HasMove reports whether the store has that note.
func (r Records) HasMove(ctx context.Context, storeAccepted uint64, endpoint string) (bool, error) {
	page, err := r.Store.List(ctx, r.moved(storeAccepted, endpoint), "")
	return len(page) > 0, err
}

// LastArrival returns the highest store_accepted that such a note has, or 0.
func (r Records) LastArrival(ctx context.Context) (last uint64, err error) {
	err = r.Store.Walk(ctx, r.moves(), func(object s3store.Entry) {
		number, _, _ := strings.Cut(strings.TrimPrefix(object.Path, r.moves()), "-")
		if at, err := strconv.ParseUint(number, 10, 64); err == nil {
			last = max(last, at)
		}
	})
	return last, err
}

// A move that may yet be refused must not pass for an arrival. So it tells two addresses of one store by a note of another kind:
//
//	ROOT/stamps/CLUSTER/probe-STORE_ACCEPTED-HASH

func (r Records) probe(storeAccepted uint64, endpoint string) string {
	return fmt.Sprintf("%s/stamps/%016x/probe-%s", r.Root, r.Cluster, moveName(storeAccepted, endpoint))
}

// NoteProbe says that a change of settings to these values was considered.
func (r Records) NoteProbe(ctx context.Context, storeAccepted uint64, endpoint string) error {
	return putEmpty(ctx, r.Store, r.probe(storeAccepted, endpoint))
}

// HasProbe reports whether the store has that note.
func (r Records) HasProbe(ctx context.Context, storeAccepted uint64, endpoint string) (bool, error) {
	page, err := r.Store.List(ctx, r.probe(storeAccepted, endpoint), "")
	return len(page) > 0, err
}

// wasMoved reports whether the series that is due follows only a move.
func (s *Stamper) wasMoved(ctx context.Context, v view) (bool, error) {
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return false, err
	}
	return s.records(store, v).HasMove(ctx, v.settings.GetStoreAccepted(), v.settings.GetStore().GetEndpoint())
}

// A move to another store lets a copy delete there, but its original may still need the store that it left, or any that it
// moves to. So until an operator accepts the store, that one has a note:
//
//	ROOT/stamps/CLUSTER/copy

// CopyNote returns its path.
func (r Records) CopyNote() string { return fmt.Sprintf("%s/stamps/%016x/copy", r.Root, r.Cluster) }

// NoteCopy says that the cluster came to this store as a copy.
func (r Records) NoteCopy(ctx context.Context) error { return putEmpty(ctx, r.Store, r.CopyNote()) }

// CameAsCopy reports whether the store has that note.
func (r Records) CameAsCopy(ctx context.Context) (bool, error) {
	page, err := r.Store.List(ctx, r.CopyNote(), "")
	return len(page) > 0, err
}

// ForgetCopy removes the note.
func (r Records) ForgetCopy(ctx context.Context) error {
	return r.Store.Delete(ctx, []string{r.CopyNote()})[r.CopyNote()]
}

// The store that a copy leaves has a note too, since the one that it goes to may fail. The original pays it no heed.
//
//	ROOT/stamps/CLUSTER/departed-STORE_ACCEPTED-HASH   the hash is of the new address

func (r Records) copyLeft() string {
	return fmt.Sprintf("%s/stamps/%016x/departed-", r.Root, r.Cluster)
}

// NoteCopyLeft says that a cluster which may be a copy has left this store, in the change of settings to these values.
func (r Records) NoteCopyLeft(ctx context.Context, storeAccepted uint64, endpoint string) error {
	return putEmpty(ctx, r.Store, r.copyLeft()+moveName(storeAccepted, endpoint))
}

// HasCopyLeft reports whether the store has that note.
func (r Records) HasCopyLeft(ctx context.Context, storeAccepted uint64, endpoint string) (bool, error) {
	page, err := r.Store.List(ctx, r.copyLeft()+moveName(storeAccepted, endpoint), "")
	return len(page) > 0, err
}

// LeftAsCopy is Left, for a catalog that knows that its folders were copied.
func (r Records) LeftAsCopy(ctx context.Context, storeAccepted uint64) (left bool, err error) {
	err = r.Store.Walk(ctx, r.copyLeft(), func(object s3store.Entry) {
		var at uint64
		if _, err := fmt.Sscanf(strings.TrimPrefix(object.Path, r.copyLeft()), "%d-", &at); err == nil && at > storeAccepted {
			left = true
		}
	})
	return left, err
}

// An overridden cluster may be a rehearsal too. Its note only keeps it from coming back with files missing.
//
//	ROOT/stamps/CLUSTER/overridden-STORE_ACCEPTED-HASH

func (r Records) overrideLeft() string {
	return fmt.Sprintf("%s/stamps/%016x/overridden-", r.Root, r.Cluster)
}

// NoteOverrideLeft is NoteCopyLeft, for a cluster that is only known to be overridden.
func (r Records) NoteOverrideLeft(ctx context.Context, storeAccepted uint64, endpoint string) error {
	return putEmpty(ctx, r.Store, r.overrideLeft()+moveName(storeAccepted, endpoint))
}

// HasOverrideLeft reports whether the store has that note.
func (r Records) HasOverrideLeft(ctx context.Context, storeAccepted uint64, endpoint string) (bool, error) {
	page, err := r.Store.List(ctx, r.overrideLeft()+moveName(storeAccepted, endpoint), "")
	return len(page) > 0, err
}

// LeftAsRehearsal reports whether the store has any note of a copy or an override that left it.
func (r Records) LeftAsRehearsal(ctx context.Context) (bool, error) {
	if page, err := r.Store.List(ctx, r.overrideLeft(), ""); len(page) > 0 || err != nil {
		return len(page) > 0, err
	}
	return r.LeftAsCopy(ctx, 0)
}

// IsAheadOf reports whether this store has a later stamp of shard 0 than any in another. It is then no copy of that one's bucket,
// but has been in use since.
func (r Records) IsAheadOf(ctx context.Context, other Records) (bool, error) {
	own, err := r.list(ctx, catalog.BackupShard)
	if err != nil || len(own) == 0 {
		return false, err
	}
	theirs, err := other.list(ctx, catalog.BackupShard)
	return len(theirs) == 0 || own[len(own)-1].counter > theirs[len(theirs)-1].counter, err
}

// dropEndedExports removes the records of exports that were ended after the bucket was copied. The catalog must have
// forgotten none. A reconciliation must follow, for a table that is exported again meanwhile.
func (s *Stamper) dropEndedExports(ctx context.Context, v view) error {
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return err
	}
	folder, stored := s.records(store, v).exports(s.id), map[string]bool{}
	if err := store.Walk(ctx, folder, func(object s3store.Entry) { stored[object.Path] = true }); err != nil || len(stored) == 0 {
		return err
	}
	var ended []string
	err = s.shard.Read(ctx, func(c *catalog.Catalog) {
		for t := range c.TablesAfter(0) {
			if record := folder + exportName(uint64(t.ID()), t.Spec().GetName()); stored[record] && !t.Exported() {
				ended = append(ended, record)
			}
		}
	})
	if err == nil && len(ended) > 0 {
		// One that stays only makes a restore more careful than it need be.
		store.Delete(ctx, ended)
	}
	return err
}

// OriginsDiffer reports whether the origins of this cluster and another show that they are unrelated.
func (r Records) OriginsDiffer(ctx context.Context, cluster uint64) (bool, error) {
	own, knowsOwn, ownErr := r.origin(ctx, catalog.BackupShard)
	theirs, known, err := Records{r.Store, r.Root, cluster}.origin(ctx, catalog.BackupShard)
	return knowsOwn && known && own.lineage != theirs.lineage, errors.Join(ownErr, err)
}

// CarryRelatives gives another store the exports and revocations of related clusters, their origins, and the notes of exported backups.
func (r Records) CarryRelatives(ctx context.Context, to Store) error {
	lacking := map[string]bool{}
	compare := func(prefix, infix string) error {
		err := r.Store.Walk(ctx, prefix, func(object s3store.Entry) {
			if strings.Contains(strings.TrimPrefix(object.Path, prefix), infix) {
				lacking[object.Path] = true
			}
		})
		return errors.Join(err, to.Walk(ctx, prefix, func(object s3store.Entry) { delete(lacking, object.Path) }))
	}
	if err := compare(r.watched(), ""); err != nil {
		return err
	}
	for _, kind := range []string{exportsFolder, revocationsFolder} {
		relatives, err := r.relatives(ctx, kind, catalog.BackupShard)
		for _, other := range relatives {
			folder := func(kind string) string { return fmt.Sprintf("%s/%s/%016x/", r.Root, kind, other.Cluster) }
			err = errors.Join(err, compare(folder(kind), ""), compare(folder(stampsFolder), "/origin-"))
		}
		if err != nil {
			return err
		}
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(parallelRecords)
	for record := range lacking {
		writes.Go(func() error { return putEmpty(ctx, to, record) })
	}
	return writes.Wait()
}
