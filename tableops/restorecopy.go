package tableops

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

const (
	// A batch is what an interruption can waste. A restore that is under way counts on these staying as they are.
	restoreBatchFiles    = 500
	restoreBatchBytes    = 8 << 30
	restoreBatchMetadata = 512 << 10
	// A batch whose lease ran out is copied again.
	batchTries     = 3
	parallelCopies = 64
	// A run is copied as several if its new paths could take it past what one commit holds.
	restoreRunMetadata = rules.MaxCommandBytes * 3 / 4
)

// A restoreBatch is one commit.
type restoreBatch struct {
	runs []*tampv1.Run
	// after is a deletion that covers the earlier batches, and neither this nor any later one. It may be nil.
	after *wire.SavedDeletion
}

func runsOf(batches []restoreBatch) (runs []*tampv1.Run) {
	for _, b := range batches {
		runs = append(runs, b.runs...)
	}
	return runs
}

// batchesOf cuts the table's runs into commits, in order, and reports whether it split any run. The runs that each deletion covers
// come before those that it does not. A table with no runs has one batch, which records the restore.
func batchesOf(image *table.Image, root string, deletions []*wire.SavedDeletion) (batches []restoreBatch, split bool) {
	between := make([][]*tampv1.Run, len(deletions)+1)
	listing.Runs(image, &tampv1.ListFilesRequest{}, func(whole *tampv1.Run) bool {
		pieces := piecesOf(proto.CloneOf(whole), root)
		split = split || len(pieces) > 1
		i := sort.Search(len(deletions), func(i int) bool { return whole.Position <= uint64(table.FenceOf(deletions[i])) })
		between[i] = append(between[i], pieces...)
		return true
	})
	for i, runs := range between {
		if batches = append(batches, restoreBatch{}); i > 0 {
			batches[len(batches)-1].after = deletions[i-1]
		}
		var files, metadata int
		var bytes uint64
		for _, run := range runs {
			if files > 0 && (files+len(run.Files) > restoreBatchFiles || metadata+run.SizeVT() > restoreBatchMetadata || bytes > restoreBatchBytes) {
				batches, files, metadata, bytes = append(batches, restoreBatch{}), 0, 0, 0
			}
			files, metadata = files+len(run.Files), metadata+run.SizeVT()
			for _, f := range run.Files {
				bytes += f.Bytes
			}
			batches[len(batches)-1].runs = append(batches[len(batches)-1].runs, run)
		}
	}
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

func (r *tableRestore) fill(ctx context.Context, producer string, batches []restoreBatch, committed uint64) error {
	store, err := r.conn.openStore()
	if err != nil {
		return err
	}
	defer store.Close()
	left := 0
	for _, run := range runsOf(batches[committed:]) {
		left += len(run.Files)
	}
	done := r.progress.counter(StepCopy, left)
	for sequence := committed + 1; sequence <= uint64(len(batches)); sequence++ {
		if err := r.carry(ctx, batches[sequence-1].after); err != nil {
			return err
		}
		for try := 1; ; try++ {
			err := r.copyBatch(ctx, store, producer, sequence, batches[sequence-1].runs, done)
			// The producer is this restore's own, so a sequence always has the same rows.
			if err == nil || client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) || client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED) {
				break
			}
			if try == batchTries || !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE) {
				return err
			}
		}
	}
	return nil
}

func (r *tableRestore) copyBatch(ctx context.Context, store *s3store.Store, producer string, sequence uint64, batch []*tampv1.Run, done func(files int)) error {
	ingest, err := r.conn.beginCopy(ctx, r.name)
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
			file.Path = ingest.Path(nameOfCopy(named, f))
			runs[i].Files, named = append(runs[i].Files, file), named+1
			group.Go(func() error {
				if err := copyFile(copying, objects.(*s3store.Store), f, file); err != nil {
					return err
				}
				if err := r.noteIfDamaged(copying, objects.(*s3store.Store), file); err != nil {
					return err
				}
				ingest.Progress()
				done(1)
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

// copyFile copies f to the path of copied, and changes that path if the first try gets no answer.
// It refuses to copy damage that only the store's checksum shows, since the store sums a copy's bytes anew.
func copyFile(ctx context.Context, store *s3store.Store, f, copied *tampv1.File) error {
	to, err := store.CopyFresh(ctx, f.Path, copied.Path, int64(f.Bytes))
	if copied.Path = to; err != nil || f.Checksum != nil {
		return err
	}
	hash, want, err := store.Checksum(ctx, f.Path)
	if err != nil || hash == nil {
		return err
	}
	if _, got, err := store.Checksum(ctx, to); err != nil || bytes.Equal(got, want) {
		return err
	}
	// The copy may have another kind of checksum.
	body, err := store.Get(ctx, to, 0, int64(f.Bytes))
	if err != nil {
		return err
	}
	defer body.Close()
	if _, err := io.Copy(hash, body); err != nil || bytes.Equal(hash.Sum(nil), want) {
		return err
	}
	return fmt.Errorf("%q is damaged: its bytes do not match the store's checksum. Put a sound copy at that path", f.Path)
}

// noteIfDamaged compares a copy with its own checksum. That goes on showing any damage, so the restore need not stop.
func (r *tableRestore) noteIfDamaged(ctx context.Context, store *s3store.Store, f *tampv1.File) error {
	if f.Checksum == nil {
		return nil
	}
	if _, sum, err := store.Checksum(ctx, f.Path); err != nil || bytes.Equal(sum, binary.BigEndian.AppendUint32(nil, f.GetChecksum())) {
		return err
	}
	_, err := hashOf(ctx, store, f)
	if _, bad := errors.AsType[*worker.BadInputError](err); bad {
		r.damaged.Store(&f.Path)
		return nil
	}
	return err
}
