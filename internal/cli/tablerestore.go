package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A restore keeps no state of its own. It is a producer, whose name says which backup or time, and which table, it copies, and whose
// sequence counts the batches that are committed. So it can be killed anywhere, and two can even run at once.
const restorerPrefix = "restore "

const (
	// A batch is what an interruption can waste. A restore that is under way counts on these staying as they are.
	restoreBatchFiles    = 500
	restoreBatchBytes    = 8 << 30
	restoreBatchMetadata = 512 << 10
	parallelCopies       = 64
	// A run is copied as several if its new paths could take it past what one commit holds.
	restoreRunMetadata = rules.MaxCommandBytes * 3 / 4
)

type tableRestoreCmd struct {
	Table  string `arg:"" help:"The name that the table had."`
	Backup string `placeholder:"ID" xor:"past" commandLineOnly:"" help:"Copy it as this backup has it: an id, or \"latest\"."`
	At     string `placeholder:"TIME" xor:"past" commandLineOnly:"" help:"Copy it as it was at this time, within the delete delay, such as 2026-01-02T15:04:05Z."`
	As     string `placeholder:"NAME" commandLineOnly:"" help:"The new table's name, which must be free. Default: the same."`
	Cancel bool   `commandLineOnly:"" help:"Give up an unfinished restore: drop what it has made, and let the backup expire."`

	UndoDeletions bool `commandLineOnly:"" help:"Go on although the copy may have rows that have since been deleted."`
	connectFlags
}

func (*tableRestoreCmd) Help() string {
	return "It copies the objects inside the store, on the running cluster. If it is interrupted, run it again. The new table's merging is left paused."
}

// A tableRestore is one run of the command.
type tableRestore struct {
	conn  *connection
	vault backups
	// It copies from a backup, unless at is set.
	from backup.Info
	at   time.Time
	// name and table are the new table's. table is nil until that exists.
	name  string
	table *tampv1.Table
}

func (c *tableRestoreCmd) Run(ctx context.Context, out *console) error {
	at, err := backup.ParseTime(c.At)
	if c.Backup == "" && c.At == "" {
		return usagef("say which of the table's states to copy, with --backup or --at")
	} else if c.At != "" && err != nil {
		return usageError{err}
	}
	return c.stream(ctx, func(conn *connection) error {
		vault, err := vaultFlags{}.openBeside(conn)
		if err != nil {
			return err
		}
		r := &tableRestore{conn: conn, vault: vault, at: at, name: cmp.Or(c.As, c.Table)}
		defer vault.Close()
		if err := remote.NeedAdmin(vault.caller); err != nil {
			return err
		}
		if err := r.find(ctx, c.Backup); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		if c.Cancel {
			return r.cancel(ctx, out)
		}
		if !at.IsZero() {
			pin, err := r.pin(ctx, c.Table)
			if err != nil {
				return fmt.Errorf("nothing was changed: %w", err)
			}
			defer pin.Close()
		}
		image, err := r.load(ctx, c.Table)
		if err == nil && image.Phase().Unfinished() != "" {
			err = errors.New("the table was still being filled then; use a later backup or time")
		}
		if err == nil && r.table == nil {
			err = r.nameUndoneDeletions(ctx, out, image, c.UndoDeletions)
		}
		if err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		if err := r.run(ctx, out, image); err != nil {
			return err
		}
		return r.report(out, image)
	})
}

// find looks up the new table and the backup. A restore that is under way stays with its backup, though a later one is now the latest.
func (r *tableRestore) find(ctx context.Context, backupName string) (err error) {
	asking, cancel := r.conn.Bound(ctx)
	defer cancel()
	r.table, err = r.conn.GetTable(asking, r.name)
	if err != nil && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		return err
	}
	if !r.at.IsZero() {
		return nil
	}
	if words := strings.Fields(r.table.GetSpec().GetRestoring()); len(words) > 1 && backupName == "latest" && isBackupID(words[1]) {
		backupName = words[1]
	}
	r.from, err = r.vault.find(ctx, backupName)
	return err
}

// nameUndoneDeletions refuses a copy that may have deleted rows, unless that is allowed.
func (r *tableRestore) nameUndoneDeletions(ctx context.Context, out *console, image *catalog.Image, allowed bool) error {
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	list, err := r.conn.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: image.Spec().GetName(), Id: uint64(image.ID())})
	if err != nil && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		return err
	}
	switch undone := words.Undone(image.UndoneByCopy(list.GetDeletions())); {
	case undone != "" && !allowed:
		return fmt.Errorf("the copy may have the rows of these deletions:\n%sTo go ahead, add --undo-deletions, and then repeat them on the copy", undone)
	case undone != "":
		fmt.Fprintf(out.stdout, "The copy may have the rows of these deletions, so repeat them on it:\n%s", undone)
	}
	return nil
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
	return r.conn.Snapshot(ctx, &tampv1.ListFilesRequest{Table: table, At: r.source(), Unfinished: true, MinWindow: new(int64(math.MaxInt64))})
}

func (r *tableRestore) load(ctx context.Context, table string) (*catalog.Image, error) {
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

func (r *tableRestore) run(ctx context.Context, out *console, image *catalog.Image) error {
	producer := fmt.Sprintf("%s%s %d", restorerPrefix, r.source(), image.ID())
	batches, split := batchesOf(image, r.conn.Node.GetSettings().GetRoot())
	if split {
		producer += " split" // Its sequences are not those of a restore that keeps every run whole.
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
			return cmp.Or(r.release(ctx), r.checkUnchanged(ctx, batches))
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
	if err == nil {
		err = r.fill(ctx, out, producer, batches, committed)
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
		return fmt.Errorf("%w\nThe restore is unfinished. Run the same command again to go on, or add --cancel to give it up", err)
	}
	return nil
}

func (r *tableRestore) nameTaken() error {
	return fmt.Errorf("nothing was changed: table %q exists. Give the copy another name with --as, or drop that table first", r.name)
}

// checkUnchanged requires a table that was restored before to be as its restore left it, since the report would otherwise be false.
func (r *tableRestore) checkUnchanged(ctx context.Context, batches [][]*tampv1.Run) error {
	left := slices.Concat(batches...)
	sameCopy := func(a, b *tampv1.File) bool {
		a = proto.CloneOf(a)
		a.Path = b.Path
		return proto.Equal(a, b)
	}
	err := eachLiveRun(ctx, r.conn, r.name, func(run *tampv1.Run) error {
		if len(left) == 0 || cellOf(run) != cellOf(left[0]) || !slices.EqualFunc(run.Files, left[0].Files, sameCopy) {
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

// batchesOf cuts the table's runs into commits, in order, and reports whether it split any run. A table with no runs has one batch, which records the restore.
func batchesOf(image *catalog.Image, root string) (batches [][]*tampv1.Run, split bool) {
	batches = [][]*tampv1.Run{nil}
	var files, metadata int
	var bytes uint64
	image.List(&tampv1.ListFilesRequest{}, func(whole *tampv1.Run) bool {
		pieces := piecesOf(proto.CloneOf(whole), root)
		split = split || len(pieces) > 1
		for _, run := range pieces {
			if files > 0 && (files+len(run.Files) > restoreBatchFiles || metadata+run.SizeVT() > restoreBatchMetadata || bytes > restoreBatchBytes) {
				batches, files, metadata, bytes = append(batches, nil), 0, 0, 0
			}
			files, metadata = files+len(run.Files), metadata+run.SizeVT()
			for _, f := range run.Files {
				bytes += f.Bytes
			}
			batches[len(batches)-1] = append(batches[len(batches)-1], run)
		}
		return true
	})
	return batches, split
}

// piecesOf cuts a run that one commit cannot hold. Its files share no key, so the pieces read as it does.
func piecesOf(run *tampv1.Run, root string) (pieces []*tampv1.Run) {
	const restOfPath = 80 // An incarnation, a table, a token, a number and an extension.
	first, metadata := 0, 0
	for i, f := range run.Files {
		size := f.SizeVT() - len(f.Path) + len(root) + restOfPath
		if metadata += size; i > first && (metadata > restoreRunMetadata || i-first == rules.MaxCommitFiles) {
			pieces = append(pieces, &tampv1.Run{Partition: run.Partition, Window: run.Window, Files: run.Files[first:i]})
			first, metadata = i, size
		}
	}
	run.Files = run.Files[first:]
	return append(pieces, run)
}

// isRestorer tells the producer of an earlier restore from a writer's, whose name may begin alike.
func isRestorer(s *tampv1.Sequence) bool {
	words := strings.Fields(s.Producer)
	if len(words) < 3 || !strings.HasPrefix(s.Producer, restorerPrefix) {
		return false
	}
	_, notTime := backup.ParseTime(words[1])
	_, notTable := strconv.ParseUint(words[2], 10, 64)
	return (isBackupID(words[1]) || notTime == nil) && notTable == nil
}

func producersOf(image *catalog.Image) []*tampv1.Sequence {
	return slices.DeleteFunc(slices.Collect(image.Producers), isRestorer)
}

// create makes the table, pauses its merging and gives it the backup's joined windows and producers. Each step is safe to repeat.
func (r *tableRestore) create(ctx context.Context, image *catalog.Image, producer string) (err error) {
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

func (r *tableRestore) fill(ctx context.Context, out *console, producer string, batches [][]*tampv1.Run, committed uint64) error {
	store, err := openStore(r.conn.Node)
	if err != nil {
		return err
	}
	defer store.Close()
	left := 0
	for _, run := range slices.Concat(batches[committed:]...) {
		left += len(run.Files)
	}
	bar := newProgressBar(out.stderr, "copied", left)
	bar.slow = true
	defer bar.end()
	for sequence := committed + 1; sequence <= uint64(len(batches)); sequence++ {
		for try := 1; ; try++ {
			err := r.copyBatch(ctx, store, producer, sequence, batches[sequence-1], bar)
			// The producer is this restore's own, so a sequence always has the same rows.
			if err == nil || client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) || client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED) {
				break
			}
			if try == ingestTries || !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE) {
				return err
			}
		}
	}
	return nil
}

func (r *tableRestore) copyBatch(ctx context.Context, store *s3store.Store, producer string, sequence uint64, batch []*tampv1.Run, bar *progressBar) error {
	asking, cancel := r.conn.Bound(ctx)
	defer cancel()
	ingest, err := r.conn.BeginIngest(asking, r.name)
	if err != nil {
		return err
	}
	defer ingest.Close()
	if ingest.TableId != r.table.Id {
		return fmt.Errorf("table %q was dropped meanwhile", r.name)
	}
	objects, err := store.At(ingest.Location())
	if err != nil {
		return err
	}
	group, copying := errgroup.WithContext(ctx)
	group.SetLimit(parallelCopies)
	runs, named := make([]*tampv1.Run, len(batch)), 0
	for i, old := range batch {
		runs[i] = &tampv1.Run{Partition: old.Partition, Window: old.Window}
		for _, f := range old.Files {
			file := proto.CloneOf(f)
			file.Path = ingest.Path(fmt.Sprint(named) + plainExtension.FindString(path.Ext(f.Path)))
			runs[i].Files, named = append(runs[i].Files, file), named+1
			group.Go(func() error {
				if err := objects.(*s3store.Store).Copy(copying, f.Path, file.Path, int64(f.Bytes)); err != nil {
					return err
				}
				ingest.Progress()
				bar.add(1)
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	committing, cancel := r.conn.Bound(ctx)
	defer cancel()
	_, err = ingest.CommitSequence(committing, producer, sequence, runs...)
	return err
}

// use begins or ends the new table's use of a backup.
func (r *tableRestore) use(ctx context.Context, request *tampv1.KeepBackupRequest) error {
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	request.Uses = &tampv1.BackupUses{Copies: []string{r.name}}
	return r.conn.KeepBackup(ctx, request)
}

// release ends every use under the new table's name, which is no longer being restored. One may be left from a run
// that was killed when another backup was the latest, or whose table was dropped.
func (r *tableRestore) release(ctx context.Context) error {
	return r.use(ctx, &tampv1.KeepBackupRequest{End: true})
}

func (r *tableRestore) cancel(ctx context.Context, out *console) error {
	if r.table != nil && !strings.HasPrefix(r.table.Spec.Restoring, restorerPrefix+r.source()+" ") {
		return fmt.Errorf("nothing was changed: table %q is not being restored from %s", r.name, r.source())
	}
	if r.table != nil {
		ctx, cancel := r.conn.Bound(ctx)
		defer cancel()
		if err := r.conn.DropTable(ctx, r.name, r.table.Id); err != nil {
			return err
		}
	}
	// The use goes last. If the drop is refused, the restore can still go on.
	if err := r.release(ctx); err != nil {
		return err
	}
	fmt.Fprintf(out.stdout, "The restore of %s is given up.\n", words.Printable(r.name))
	return nil
}

func (r *tableRestore) report(out *console, image *catalog.Image) error {
	was, when := image.Info(), "at"
	if r.at.IsZero() {
		when = "in backup"
	}
	fmt.Fprintf(out.stdout, "Table %s has the %s in %s that %s had %s %s.\n",
		words.Printable(r.name), words.Plural(was.Rows, "row"), words.Plural(was.Files, "file"), words.Printable(was.Spec.Name), when, r.source())
	fmt.Fprintln(out.stdout, `Its merging is paused until "tamp resume".`)
	if was.Retention != nil {
		fmt.Fprintf(out.stdout, "It had a retention of %v, which is off. To drop what has expired, use \"tamp table retain\".\n", period(was.Retention.Seconds))
	}
	producers := producersOf(image)
	if len(producers) == 0 {
		return nil
	}
	g := newGrid(out.stdout, "PRODUCER", "REPLAY FROM")
	for _, s := range producers {
		g.row(s.Producer, s.Last+1)
	}
	return g.flush()
}
