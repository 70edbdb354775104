package tableops

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/freshname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// putBack stores exact copies at their files' own paths. No merge may ever read such a file, and so quarantine it.
// It takes no ingest, which an exported table would refuse.
func (o ReplaceOptions) putBack(ctx context.Context, store worker.Store, table *tampv1.Table, run *tampv1.Run) (ReplaceReport, error) {
	report := ReplaceReport{Version: table.Version}
	for _, given := range o.Copies {
		old := fileIn(run, given.Path)
		if err := o.judgeExactCopy(ctx, localCopy{store, given.Local}, table.Spec, run, old); err != nil {
			return ReplaceReport{}, err
		}
		report.Files = append(report.Files, old)
	}
	for i, old := range report.Files {
		if err := overwriteUnlessSame(ctx, localCopy{store, o.Copies[i].Local}, old); err != nil {
			return ReplaceReport{}, err
		}
	}
	return report, nil
}

// overwriteUnlessSame leaves an object that has the copy's bytes alone, since a write that is cut off could destroy it.
// Any other object has nothing to lose.
func overwriteUnlessSame(ctx context.Context, local localCopy, old *tampv1.File) error {
	// An object that is too long would pass a read of the declared size.
	if has, err := hashOf(ctx, local.Store, old); err == nil && endsAt(ctx, local.Store, old) {
		if gets, err := hashOf(ctx, local, old); err != nil || has == gets {
			return err
		}
	}
	source, err := os.Open(local.name)
	if err != nil {
		return err
	}
	defer source.Close()
	if err = local.Put(ctx, old.Path, source, int64(old.Bytes)); errors.Is(err, freshname.ErrInDoubt) {
		return fmt.Errorf(`%w. The store may still be writing it: wait a minute, repeat this command, and keep the copy until "tamp verify --contents" passes`, err)
	}
	return err
}

// endsAt reports whether an object is known to have no byte after its declared size.
func endsAt(ctx context.Context, store worker.Store, f *tampv1.File) bool {
	body, err := store.Get(ctx, f.Path, int64(f.Bytes), 1)
	if err != nil {
		return false
	}
	defer body.Close()
	n, err := io.Copy(io.Discard, body)
	return n == 0 && err == nil
}

// putBackBorrowed takes nobody's word for a copy, since another cluster would read it too.
func (o ReplaceOptions) putBackBorrowed(ctx context.Context, store worker.Store, table *tampv1.Table, run *tampv1.Run) (ReplaceReport, error) {
	o.TrustCopies = false
	report, err := o.putBack(ctx, store, table, run)
	if errors.Is(err, ErrUnprovenCopy) {
		err = errors.New(err.Error() + ". The file is borrowed, so mend it in the cluster that owns it")
	}
	return report, err
}

// spareLent lets nobody's word overwrite an object that shows no damage, while another cluster may read it.
func (o ReplaceOptions) spareLent(ctx context.Context, conn *connection, store worker.Store, table *tampv1.Table, run *tampv1.Run) error {
	if !o.TrustCopies {
		return nil
	}
	for _, given := range o.Copies {
		old, local := fileIn(run, given.Path), localCopy{store, given.Local}
		file, err := local.describe(old)
		if err != nil {
			return noSoundCopy(old, err)
		}
		if err := refuseToOverwriteSound(ctx, local, old, file); err == nil {
			continue
		} else if !errors.Is(err, ErrUnprovenCopy) {
			return err
		}
		if checkCopy(ctx, store, table.Spec, old, old) != nil {
			continue
		}
		if err := o.judgeExactCopy(ctx, local, table.Spec, run, old); err != nil {
			return err
		}
		if lent, err := sharesFiles(ctx, conn); err != nil {
			return err
		} else if lent || table.Exported {
			return fmt.Errorf("nothing was changed: %q shows no damage, %s has other bytes, and an importer or a clone may read it too. "+
				"If you are sure that the object is wrong, move it away first", old.Path, given.Local)
		}
	}
	return nil
}

// A localCopy is a store in which every object has the bytes of one local file.
type localCopy struct {
	worker.Store
	name string
}

func (c localCopy) Get(_ context.Context, _ string, offset, length int64) (io.ReadCloser, error) {
	source, err := os.Open(c.name)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(source, offset, length), source}, nil
}

// describe declares it as the old file was.
func (c localCopy) describe(old *tampv1.File) (*tampv1.File, error) {
	source, err := os.Open(c.name)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	checksum, err := worker.Checksum(source)
	size, seekErr := source.Seek(0, io.SeekCurrent)
	file := proto.CloneOf(old)
	file.Bytes, file.Checksum = uint64(size), &checksum
	return file, errors.Join(err, seekErr)
}

func (o ReplaceOptions) judgeExactCopy(ctx context.Context, local localCopy, spec *tampv1.TableSpec, run *tampv1.Run, old *tampv1.File) error {
	file, err := local.describe(old)
	if err != nil {
		return noSoundCopy(old, err)
	}
	if err := o.judgeCopy(ctx, local, spec, run, old, file, local.name); err != nil {
		return err
	}
	if old.Bytes != file.Bytes || old.Checksum != nil && !sameBytes(old, file) {
		return fmt.Errorf("nothing was changed: %q is not quarantined, so its copy must have the same bytes", old.Path)
	}
	if o.TrustCopies {
		return nil
	}
	return refuseToOverwriteSound(ctx, local, old, file)
}

// refuseToOverwriteSound is needed since, in some formats, files with other rows have the same checksum.
func refuseToOverwriteSound(ctx context.Context, local localCopy, old, file *tampv1.File) error {
	has, err := hashOf(ctx, local.Store, old)
	if _, bad := errors.AsType[*worker.BadInputError](err); bad {
		return nil
	}
	gets, copyErr := hashOf(ctx, local, file)
	if err = errors.Join(err, copyErr); err != nil || has == gets {
		return err
	}
	return markf(ErrUnprovenCopy, "nothing was changed: %q matches its checksum, and %s has other bytes", old.Path, local.name)
}

// hashOf fails with a BadInputError if the object is missing, or does not match its checksum.
func hashOf(ctx context.Context, store worker.Store, f *tampv1.File) (string, error) {
	body, err := worker.NewTask(&tampv1.Lease{}, store, nil).Open(ctx, f)
	if err != nil {
		return "", err
	}
	defer body.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, body)
	return string(hash.Sum(nil)), err
}
