package tableops

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A restore keeps no state of its own. It is a producer, whose name says which backup or time, and which table, it copies, and whose
// sequence counts the batches that are committed. So it can be killed anywhere, and two can even run at once.
const restorerPrefix = rules.RestorerPrefix

// RestoreOptions say which past state of a table Restore copies. Give either Backup or At.
type RestoreOptions struct {
	// Table is the name that it had.
	Table string
	// Backup is an id, or "latest".
	Backup string
	// At is a time within the delete delay.
	At time.Time
	// As is the new table's name, which must be free. Empty means the same name.
	As string
	// UndoDeletions goes on although the copy may have rows that have since been deleted.
	UndoDeletions bool
	// Progress is optional.
	Progress ProgressFunc
}

// A RestoreReport describes a restored table.
type RestoreReport struct {
	// Name is the new table's, and Source the backup's id or the time.
	Name, Source string
	// Was is the old table as it was then. The new one has its rows and files, and no retention.
	Was *tampv1.Table
	// Producers should replay their input from just after these sequences. One that commits offsets goes on at that offset.
	Producers []*tampv1.Sequence
	// Undone has the deletions to repeat on the copy, or is nil. It comes with ErrUnfinished too.
	Undone *tampv1.UndoneDeletions
	// PausedDeletions counts those that were open then, and wait in the copy to be resumed or cancelled. They are not to be repeated.
	PausedDeletions int
}

// Restore makes a new table with the rows that one had in the past. It copies the objects inside the store, and needs an
// admin's credential. After [ErrUnfinished], repeat it or call [Cluster.CancelRestore]. The new table's merging is left paused.
func (c Cluster) Restore(ctx context.Context, o RestoreOptions) (RestoreReport, error) {
	r, err := c.findRestore(ctx, o)
	if err != nil {
		return RestoreReport{}, err
	}
	defer r.vault.Close()
	if !r.at.IsZero() {
		pin, err := r.pin(ctx, o.Table)
		if err != nil {
			return RestoreReport{}, fmt.Errorf("nothing was changed: %w", err)
		}
		defer pin.Close()
	}
	image, err := r.load(ctx, o.Table)
	if err == nil && image.Phase().Unfinished() != "" {
		err = errors.New("the table was still being filled then; use a later backup or time")
	}
	var undone *tampv1.UndoneDeletions
	if err == nil {
		r.planCarrying(image)
		undone, err = r.undoneBy(ctx, image)
	}
	if undone != nil && r.table == nil && !o.UndoDeletions {
		err = markf(ErrUndoesDeletions, "the copy may have the rows of these deletions:\n%s", strings.TrimSuffix(words.Undone(undone), "\n"))
	}
	if err != nil {
		return RestoreReport{}, fmt.Errorf("nothing was changed: %w", err)
	}
	switch err := r.run(ctx, image); {
	case errors.Is(err, ErrUnfinished):
		return RestoreReport{Undone: undone}, err
	case err != nil:
		return RestoreReport{}, err
	}
	// The copy takes no deletion until now, so whoever made one in its source meanwhile could not repeat it there.
	if later, err := r.undoneBy(ctx, image); err != nil {
		return RestoreReport{Undone: undone}, marked{ErrUnfinished, err}
	} else if later != nil {
		undone = later
	}
	return RestoreReport{Name: r.name, Source: r.source(), Was: image.Info(), Producers: producersOf(image), Undone: undone, PausedDeletions: len(r.carried)}, nil
}

// CancelRestore gives up the unfinished restore that has these options. It drops what that has made, and lets the backup expire.
func (c Cluster) CancelRestore(ctx context.Context, o RestoreOptions) error {
	r, err := c.findRestore(ctx, o)
	if err != nil {
		return err
	}
	defer r.vault.Close()
	return r.cancel(ctx)
}

// A tableRestore is one try at a restore.
type tableRestore struct {
	conn     *connection
	vault    *backup.Vault
	progress ProgressFunc
	// It copies from a backup, unless at is set.
	from backup.Info
	at   time.Time
	// name and table are the new table's. table is nil until that exists.
	name  string
	table *tampv1.Table
	// past names the state that is copied, and carried has those of its open deletions that the copy gets too.
	past    *tampv1.PastTable
	carried []*wire.SavedDeletion
	// The path of a copy that does not match its checksum, if any.
	damaged atomic.Pointer[string]
}

// findRestore leaves the vault for its caller to close.
func (c Cluster) findRestore(ctx context.Context, o RestoreOptions) (r *tableRestore, err error) {
	if (o.Backup == "") == o.At.IsZero() {
		return nil, errors.New("nothing was changed: give either a backup or a time")
	}
	r = &tableRestore{name: cmp.Or(o.As, o.Table), at: o.At.Truncate(time.Millisecond), progress: o.Progress}
	if r.conn, err = c.connect(ctx); err != nil {
		return nil, err
	}
	if r.vault, err = r.conn.openBackups(); err != nil {
		return nil, err
	}
	if err = remote.NeedAdmin(r.conn.Node.GetCaller()); err == nil {
		err = r.find(ctx, o.Backup)
	}
	if err != nil {
		r.vault.Close()
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	return r, nil
}

// find looks up the new table and the backup. A restore that is under way stays with its backup, though a later one is now the latest.
func (r *tableRestore) find(ctx context.Context, backupName string) (err error) {
	if r.table, err = r.namedTable(ctx); err != nil || !r.at.IsZero() {
		return err
	}
	if backupName == "latest" {
		backupName = cmp.Or(backupOf(r.table), backupName)
	}
	r.from, err = r.vault.Find(ctx, backupName)
	if errors.Is(err, backup.ErrNoBackup) && r.table != nil && r.table.Spec.Restoring == "" {
		return markf(ErrNameTaken, "table %q exists, and any restore of it has ended; besides, %w", r.name, err)
	}
	return err
}

func isBackupID(text string) bool {
	_, err := backup.ParseID(text)
	return err == nil
}

// source names the state that is copied, in one word.
func (r *tableRestore) source() string {
	if r.at.IsZero() {
		return r.from.ID.String()
	}
	return backup.ShowTime(r.at)
}

// pin keeps the files that a table had at a time, and is refused if any is condemned.
func (r *tableRestore) pin(ctx context.Context, table string) (*client.Snapshot, error) {
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	return r.conn.Snapshot(ctx, &tampv1.ListFilesRequest{Table: table, At: r.source(), Unfinished: true, ReadsPacks: true, MinWindow: new(int64(math.MaxInt64))})
}

func (r *tableRestore) load(ctx context.Context, table string) (*table.Image, error) {
	if r.at.IsZero() {
		past, err := r.vault.LoadTable(ctx, r.from, table)
		return past.Image, err
	}
	held, err := r.vault.Register(ctx)
	if err != nil {
		return nil, err
	}
	past, err := r.vault.LoadTableAt(ctx, held.GetChain(), r.conn.Node.GetGenesis().GetShards(), table, r.at, "") // The pin has shown that it reaches that time.
	return past.Image, err
}

func (r *tableRestore) run(ctx context.Context, image *table.Image) error {
	producer := fmt.Sprintf("%s%s %d", restorerPrefix, r.source(), image.ID())
	batches, split := batchesOf(image, r.conn.Node.GetSettings().GetRoot(), r.carried)
	if split != (len(r.carried) > 0) {
		// Its sequences are not those of a restore that keeps every run whole, or that carries no deletion. No other ending is allowed.
		producer += " split"
	}
	var committed uint64
	if r.table != nil {
		asking, cancel := r.conn.Bound(ctx)
		defer cancel()
		var err error
		if committed, err = r.conn.Sequence(asking, r.name, producer); err != nil {
			return err
		}
		switch restoring := r.table.Spec.Restoring; {
		case restoring == "" && committed == uint64(len(batches)):
			// An earlier run has ended, or was killed just before this.
			return cmp.Or(r.release(ctx), r.checkUnchanged(ctx, image))
		case restoring != producer:
			return r.nameTaken()
		}
	}
	if r.at.IsZero() {
		if err := r.use(ctx, &tampv1.KeepBackupRequest{Id: r.source()}); err != nil {
			return fmt.Errorf("nothing was changed: cannot keep the backup from expiring: %w", err)
		}
	}
	var err error
	if committed == 0 {
		err = r.create(ctx, image, producer)
	}
	if err == nil && r.at.IsZero() {
		// Until the table was there, the end of an earlier restore to its name could end the use.
		err = r.use(ctx, &tampv1.KeepBackupRequest{Id: r.source()})
	}
	if err == nil {
		err = r.fill(ctx, producer, batches, committed)
	}
	if err == nil {
		asking, cancel := r.conn.Bound(ctx)
		defer cancel()
		request := remote.AlterationOf(r.table)
		request.Restored = true
		_, err = r.conn.AlterTable(asking, request)
	}
	if err == nil {
		err = r.release(ctx)
	}
	if err != nil {
		return marked{ErrUnfinished, err}
	}
	if path := r.damaged.Load(); path != nil {
		return fmt.Errorf(`table %q is restored, but %q is a copy of a damaged file, and must be replaced or removed. "tamp verify --contents" finds any others`, r.name, *path)
	}
	return nil
}

func (r *tableRestore) nameTaken() error {
	return markf(ErrNameTaken, "nothing was changed: table %q exists", r.name)
}

// checkUnchanged requires a table that was restored before to be as its restore left it, since the report would otherwise be false.
func (r *tableRestore) checkUnchanged(ctx context.Context, image *table.Image) error {
	listed, _ := batchesOf(image, r.conn.Node.GetSettings().GetRoot(), nil)
	left := runsOf(listed)
	sameCopy := func(a, b *tampv1.File) bool {
		a = proto.CloneOf(a)
		a.Path = b.Path
		return proto.Equal(a, b)
	}
	err := eachLiveRun(ctx, r.conn, r.name, func(run *tampv1.Run) error {
		if len(left) == 0 || rules.CellOf(run) != rules.CellOf(left[0]) || !slices.EqualFunc(run.Files, left[0].Files, sameCopy) {
			return r.nameTaken()
		}
		left = left[1:]
		return nil
	})
	if err == nil && (len(left) > 0 || !r.table.MergingPaused || r.table.Retention != nil) {
		return r.nameTaken()
	}
	return err
}

// isRestorer tells the producer of an earlier restore from a writer's, whose name may begin alike.
func isRestorer(s *tampv1.Sequence) bool { return rules.RestoredFrom(s.Producer) != 0 }

func producersOf(image *table.Image) []*tampv1.Sequence {
	return slices.DeleteFunc(slices.Collect(image.Producers), isRestorer)
}

// create makes the table, pauses its merging and gives it the backup's joined windows and producers. Each step is safe to repeat.
func (r *tableRestore) create(ctx context.Context, image *table.Image, producer string) (err error) {
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	if r.table == nil {
		spec := proto.CloneOf(image.Spec())
		spec.Name, spec.Restoring = r.name, producer
		if r.table, err = r.conn.CreateTable(ctx, spec); err != nil {
			return err
		}
	}
	pause := remote.AlterationOf(r.table)
	pause.MergingPaused = new(true)
	if seconds := image.UntiedWindowSeconds(); seconds != 0 {
		pause.Retention = &tampv1.Retention{WindowSeconds: seconds} // It stays off.
	}
	if r.table, err = r.conn.AlterTable(ctx, pause); err != nil {
		return err
	}
	if image.Joining() != nil {
		if _, err := r.conn.Import(ctx, &tampv1.ImportRequest{Table: r.name, Id: r.table.Id, Joining: image.Joining()}); err != nil {
			return err
		}
	}
	for sequences := range slices.Chunk(producersOf(image), importBatchSequences/2) {
		if _, err := r.conn.Import(ctx, &tampv1.ImportRequest{Table: r.name, Id: r.table.Id, Sequences: sequences}); err != nil {
			return err
		}
	}
	return nil
}

// use begins or ends the new table's use of a backup.
func (r *tableRestore) use(ctx context.Context, request *tampv1.KeepBackupRequest) error {
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	request.Uses = &tampv1.BackupUses{Copies: []string{r.name}}
	return r.conn.KeepBackup(ctx, request)
}

// release ends every use under the new table's name, which is no longer being restored. One may be left from a run
// that was killed when another backup was the latest, or whose table was dropped. If another restore has the name
// by now, the cluster leaves them to its end.
func (r *tableRestore) release(ctx context.Context) error {
	return r.use(ctx, &tampv1.KeepBackupRequest{End: true})
}

// backupOf returns the id of the backup from which a table is being restored, or "".
func backupOf(table *tampv1.Table) string {
	if words := strings.Fields(table.GetSpec().GetRestoring()); len(words) > 1 && isBackupID(words[1]) {
		return words[1]
	}
	return ""
}

// namedTable returns the table that has the new one's name now, or nil.
func (r *tableRestore) namedTable(ctx context.Context) (*tampv1.Table, error) {
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	table, err := r.conn.GetTable(ctx, r.name)
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		return nil, nil
	}
	return table, err
}

func (r *tableRestore) cancel(ctx context.Context) error {
	if r.table != nil {
		if err := r.dropUnfinished(ctx); err != nil {
			return err
		}
	}
	// The use goes last. If the drop is refused, the restore can still go on.
	return r.release(ctx)
}

// dropUnfinished leaves a table whose restore has ended, even if that was just now.
func (r *tableRestore) dropUnfinished(ctx context.Context) error {
	ended := fmt.Errorf("nothing was changed: table %q is not being restored from %s", r.name, r.source())
	if !strings.HasPrefix(r.table.Spec.Restoring, restorerPrefix+r.source()+" ") {
		return ended
	}
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	if r.conn.Node.GetStoredLevel() >= wire.Level4 {
		return r.conn.DropRestoringTable(ctx, r.table)
	}
	// Until an upgrade is finished, a drop has no such condition. A new revision keeps a run that is under way from ending.
	fence := remote.AlterationOf(r.table)
	fence.DeletingPaused = new(r.table.DeletingPaused)
	switch now, err := r.conn.AlterTable(ctx, fence); {
	case err != nil:
		return err
	case now.Spec.Restoring == "":
		return ended
	}
	return r.conn.DropTable(ctx, r.name, r.table.Id)
}
