// Package backup saves every shard's catalog to the object store, expires old backups, and reads them again.
//
//	ROOT/backups/ID/shard-K-of-N       one shard's catalog
//	ROOT/backups/ID/saved-K-BYTES      the store has acknowledged that part; these go once the backup is complete
//	ROOT/backups/ID/complete           written last and deleted first
//	ROOT/backups/ID/restored-CLUSTER   a cluster was restored from it, so it does not expire
//	ROOT/backups/ID/copying-HASH       a table is being restored from it, so it does not expire
//	ROOT/backups/ID/exported           a manifest names its files, so it does not expire
//	ROOT/backups/ID/missing            a cluster holds its files, and cannot find it
//	ROOT/backups/ID/deleted            it was deleted or has expired; this outlasts the rest
//
// A backup's files are held from the log entry at which each shard is frozen, until it is recorded as deleted and its
// objects are gone. That they are absent is not enough, since the store may be at fault. A store that is full
// takes no record, so there the cluster must be told of a deletion.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	timeLayout     = "20060102T150405.000Z"
	completeName   = "complete"
	deletedName    = "deleted"
	missingName    = "missing"
	exportedName   = "exported"
	receiptPrefix  = "saved-"
	restoredPrefix = "restored-"
)

// An ID names a backup among those of all clusters.
type ID struct{ Cluster, Number uint64 }

// IDOf returns the id of a hold's backup.
func IDOf(h *wire.BackupHold) ID { return ID{h.GetCluster(), h.GetNumber()} }

// Time returns when the backup began, by the store's clock.
func (id ID) Time() time.Time { return time.UnixMilli(int64(id.Number)).UTC() }

func (id ID) String() string {
	return fmt.Sprintf("%016x-%s", id.Cluster, id.Time().Format(timeLayout))
}

// ParseID is the reverse of String.
func ParseID(text string) (ID, error) {
	// A part that does not parse does not format back to the same text.
	hex, when, _ := strings.Cut(text, "-")
	cluster, _ := strconv.ParseUint(hex, 16, 64)
	at, _ := time.Parse(timeLayout, when)
	if id := (ID{cluster, uint64(at.UnixMilli())}); id.String() == text {
		return id, nil
	}
	return ID{}, fmt.Errorf("%q is not a backup's id, such as 0123456789abcdef-20260102T150405.000Z", text)
}

// Store is what backups need of an object store. The methods are those of s3store.Store.
type Store interface {
	Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error)
	Stat(ctx context.Context, path string) (size int64, err error)
	List(ctx context.Context, prefix, after string) ([]s3store.Entry, error)
	Walk(ctx context.Context, prefix string, visit func(s3store.Entry)) error
	Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error
	PutStream(ctx context.Context, path string, body io.Reader, size int64) error
	Delete(ctx context.Context, paths []string) (failed map[string]error)
	ListMultiparts(ctx context.Context, prefix string) ([]s3store.Multipart, error)
	AbortMultipart(ctx context.Context, upload s3store.Multipart) error
	Now(ctx context.Context, prefix string) (time.Time, error)
	Close()
}

// A Vault is the backups under one root of a bucket.
type Vault struct {
	store Store
	root  string
	// How the store was opened, if by Open.
	config  *tampv1.Store
	options []s3store.Option
}

// Open returns the vault of a cluster with these settings. It sends no request.
func Open(settings *tampv1.Settings, options ...s3store.Option) (*Vault, error) {
	store, err := s3store.Open(settings.GetStore(), options...)
	if err != nil {
		return nil, err
	}
	v := NewVault(store, settings)
	v.config, v.options = settings.GetStore(), options
	return v, nil
}

// NewVault returns the vault of a cluster with these settings, in a store that is already open.
func NewVault(store Store, settings *tampv1.Settings) *Vault {
	return &Vault{store: store, root: cmp.Or(settings.GetRoot(), "tamp")}
}

// Close ends idle connections.
func (v *Vault) Close() { v.store.Close() }

// EncryptAs makes a vault that was opened with no encryption ask for that of a backup's settings, as a bucket's policy may demand.
func (v *Vault) EncryptAs(saved *tampv1.Settings) error {
	if v.config == nil || v.config.GetEncryption() != "" || saved.GetStore().GetEncryption() == "" {
		return nil
	}
	config := proto.CloneOf(v.config)
	config.Encryption, config.EncryptionKey = saved.GetStore().GetEncryption(), saved.GetStore().GetEncryptionKey()
	store, err := s3store.Open(config, v.options...)
	if err == nil {
		v.store.Close()
		v.store, v.config = store, config
	}
	return err
}

func (v *Vault) folder() string { return v.root + "/backups/" }

func (v *Vault) path(id ID, name string) string { return v.folder() + id.String() + "/" + name }

func partName(shard, shards uint32) string { return fmt.Sprintf("shard-%d-of-%d", shard, shards) }

// Info is what the store holds of one backup.
type Info struct {
	ID     ID
	Shards uint32
	Bytes  int64
	// The ids of the clusters that were restored from it.
	RestoredAs []string
	Exported   bool
	// How many tables are being restored from it.
	Copies int

	parts  uint32
	marked bool
	// A cluster has noted that it is missing.
	noted bool
	// deleted is for good: no late write makes the backup complete again.
	deleted bool
	// awaited is set if that record says that other clusters may be waiting for it.
	awaited bool
	// All its objects, but for the record of its deletion.
	paths []string
	// The paths of the receipts that are there, and the shards whose parts have one of their size.
	receipts []string
	saved    []uint32
}

// A part that is listed may not be durable or whole yet. Its receipt is written after the store has acknowledged it.
func receiptName(shard uint32, size int64) string {
	return fmt.Sprintf("%s%d-%d", receiptPrefix, shard, size)
}

func restoredName(cluster uint64) string { return fmt.Sprintf("%s%016x", restoredPrefix, cluster) }

func (in Info) hasParts() bool { return in.parts > 0 && in.parts == in.Shards }

// Complete reports whether the backup can be restored.
func (in Info) Complete() bool { return in.marked && in.hasParts() && !in.deleted }

// Claimed reports whether something besides the backup's own cluster needs its files.
func (in Info) Claimed() bool { return len(in.RestoredAs) > 0 || in.Exported || in.Copies > 0 }

func (in Info) exists() bool { return in.Complete() || in.Claimed() }

// Missing reports whether a cluster holds the files of a backup that went from the store with no record, as any claim on it did.
func (in Info) Missing() bool { return in.noted && !in.deleted && !in.Complete() && !in.Claimed() }

// add ignores an object that Tamp did not name.
func (in *Info) add(name string, object s3store.Entry) {
	var shard, shards uint32
	_, _ = fmt.Sscanf(name, "shard-%d-of-%d", &shard, &shards)
	switch cluster, restored := strings.CutPrefix(name, restoredPrefix); {
	case name == completeName:
		in.marked = true
	case name == deletedName:
		in.deleted, in.awaited = true, object.Bytes > int64(len(markText(in.ID)))
		return
	case name == missingName:
		in.noted = true
	case name == exportedName:
		in.Exported = true
	case strings.HasPrefix(name, copyingPrefix):
		in.Copies++
	case restored:
		in.RestoredAs = append(in.RestoredAs, cluster)
	case shard < shards && name == partName(shard, shards):
		in.parts, in.Shards, in.Bytes = in.parts+1, shards, in.Bytes+object.Bytes
		// Receipts are listed before parts.
		if slices.Contains(in.receipts, strings.TrimSuffix(object.Path, name)+receiptName(shard, object.Bytes)) {
			in.saved = append(in.saved, shard)
		}
	case strings.HasPrefix(name, receiptPrefix):
		in.receipts = append(in.receipts, object.Path)
	default:
		return
	}
	in.paths = append(in.paths, object.Path)
}

// List returns every cluster's backups, complete or not, oldest first.
func (v *Vault) List(ctx context.Context) ([]Info, error) {
	infos, err := v.list(ctx, v.folder())
	return slices.DeleteFunc(infos, func(in Info) bool { return len(in.paths) == 0 }), err
}

// Now returns the time by the store's clock. Backups are dated by it, so that no one coordinator's clock matters.
func (v *Vault) Now(ctx context.Context) (time.Time, error) { return v.store.Now(ctx, v.folder()) }

// Latest returns a cluster's newest complete backup, which may be the one that it was restored from.
// With no cluster, it fails unless the root leaves no doubt which is meant.
func (v *Vault) Latest(ctx context.Context, cluster *tampv1.Genesis) (Info, error) {
	infos, err := v.List(ctx)
	if err != nil {
		return Info{}, err
	}
	infos = slices.DeleteFunc(infos, func(in Info) bool {
		return !in.Complete() || cluster != nil && in.ID.Cluster != cluster.GetClusterId() && in.ID.String() != cluster.GetRestoredFrom()
	})
	switch {
	case len(infos) == 0 && cluster != nil:
		return Info{}, fmt.Errorf(`cluster %016x has no complete backup of its own; for another's, give an id from "tamp backup list"`, cluster.GetClusterId())
	case len(infos) == 0:
		return Info{}, errors.New("found no complete backup; check --store-endpoint, --bucket and --root")
	case cluster != nil:
		return infos[len(infos)-1], nil
	}
	latest := infos[len(infos)-1]
	if slices.ContainsFunc(infos, func(in Info) bool { return in.ID.Cluster != latest.ID.Cluster }) {
		return Info{}, errors.New(`several clusters have used this root, so "latest" could be the wrong one's; give an id from "tamp backup list"`)
	}
	return latest, nil
}

// Find returns a backup, or what there is of it.
func (v *Vault) Find(ctx context.Context, id ID) (Info, error) {
	infos, err := v.list(ctx, v.path(id, ""))
	if len(infos) == 0 {
		return Info{ID: id}, err
	}
	return infos[0], err
}

// list includes the backups of which only the record of their deletion is left.
func (v *Vault) list(ctx context.Context, prefix string) ([]Info, error) {
	var infos []Info
	err := v.store.Walk(ctx, prefix, func(object s3store.Entry) {
		folder, name, _ := strings.Cut(strings.TrimPrefix(object.Path, v.folder()), "/")
		id, err := ParseID(folder)
		if err != nil {
			return
		}
		if len(infos) == 0 || infos[len(infos)-1].ID != id {
			infos = append(infos, Info{ID: id})
		}
		infos[len(infos)-1].add(name, object)
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(infos, func(a, b Info) int { return cmp.Compare(a.ID.Number, b.ID.Number) })
	return slices.DeleteFunc(infos, func(in Info) bool { return len(in.paths) == 0 && !in.deleted }), nil
}

func markText(id ID) string { return id.String() + "\n" }

func (v *Vault) mark(ctx context.Context, id ID, name string) error {
	return v.put(ctx, v.path(id, name), markText(id))
}

func (v *Vault) put(ctx context.Context, path, text string) error {
	return v.store.Put(ctx, path, strings.NewReader(text), int64(len(text)))
}

func (v *Vault) delete(ctx context.Context, paths ...string) error {
	failed := v.store.Delete(ctx, paths)
	for _, path := range paths {
		if failed[path] != nil {
			return failed[path]
		}
	}
	return nil
}

// ErrUnrecorded means that a backup's objects are gone, but that no cluster can tell that from a fault.
var ErrUnrecorded = errors.New("the store is too full to record the deletion")

// Delete removes a backup, even one that is claimed. Every cluster that holds its files lets
// go of them when it notices, or after ErrUnrecorded, when it is told to GiveUp.
func (v *Vault) Delete(ctx context.Context, in Info) error {
	recordErr := v.recordDeletion(ctx, in)
	if recordErr != nil && !errors.Is(recordErr, s3store.ErrFull) {
		return recordErr
	}
	// The mark is all that an earlier release goes by.
	if err := v.delete(ctx, v.path(in.ID, completeName)); err != nil {
		return err
	}
	if err := v.delete(ctx, in.paths...); err != nil {
		return err
	}
	if recordErr != nil {
		// That may have made room.
		if recordErr = v.recordDeletion(ctx, in); errors.Is(recordErr, s3store.ErrFull) {
			return ErrUnrecorded
		} else if recordErr != nil {
			return recordErr
		}
	}
	return nil
}

// recordDeletion says so if other clusters may be waiting for the record. A listing shows that by its size.
func (v *Vault) recordDeletion(ctx context.Context, in Info) error {
	text := markText(in.ID)
	if in.Claimed() || in.noted {
		text += "It was exported, restored from or missing.\n"
	}
	return v.put(ctx, v.path(in.ID, deletedName), text)
}

// withdraw records that a backup has expired, and takes away its mark. Its cluster's log knows already, so a full store may do without the record.
func (v *Vault) withdraw(ctx context.Context, in Info) error {
	if !in.deleted {
		if err := v.mark(ctx, in.ID, deletedName); err != nil && !errors.Is(err, s3store.ErrFull) {
			return err
		}
	}
	return v.delete(ctx, v.path(in.ID, completeName))
}

// expire removes a backup, and reports whether it is gone. It leaves one that is claimed.
// It withdraws the backup and then looks for a claim, and claim does the reverse, so at most one of the two succeeds.
// checkStore must pass after that look, since a store that was rolled back meanwhile would hide a claim.
func (v *Vault) expire(ctx context.Context, in Info, checkStore func(context.Context) error) (gone bool, err error) {
	if in.Claimed() {
		return false, nil
	}
	// Earlier backups may have taken long, and withdrawing this one from a store that was rolled back meanwhile may leave that none.
	if err := checkStore(ctx); err != nil {
		return false, err
	}
	guarded := s3store.BeforeRetry(ctx, func() error { return checkStore(ctx) })
	if err := v.withdraw(guarded, in); err != nil {
		return false, err
	}
	if in, err = v.Find(ctx, in.ID); err != nil || in.Claimed() {
		return false, err
	}
	if err := checkStore(ctx); err != nil {
		return false, err
	}
	return true, v.delete(guarded, in.paths...)
}

// claim stops the backup's own cluster, should it still be running, from letting go of its files.
func (v *Vault) claim(ctx context.Context, id ID, name string) error {
	if err := v.mark(ctx, id, name); err != nil {
		return err
	}
	in, err := v.FindComplete(ctx, id)
	// A backup that has lost a part has expired. While it has them all, another's claim of this name may have succeeded.
	if len(in.paths) > 0 && !in.hasParts() {
		err = errors.Join(err, v.delete(ctx, v.path(id, name)))
	}
	return err
}

// ClaimForExport keeps a backup, and so its files, until it is deleted.
func (v *Vault) ClaimForExport(ctx context.Context, id ID) error {
	return v.claim(ctx, id, exportedName)
}

// FindComplete fails unless the backup can be restored.
func (v *Vault) FindComplete(ctx context.Context, id ID) (Info, error) {
	in, err := v.Find(ctx, id)
	if err == nil && !in.Complete() {
		err = fmt.Errorf("there is no complete backup %s under %s: see \"tamp backup list\"", id, v.folder())
	}
	return in, err
}
