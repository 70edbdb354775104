package tableops

import (
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/remote"
)

// Test for these with [errors.Is]. An error's own text names the table or the file.
var (
	// ErrUnfinished means that part of the work may be done. The same call goes on from there.
	ErrUnfinished = errors.New("the operation is unfinished")

	// ErrStoreUnread means that an import could not check its objects. See ImportOptions.SkipStoreCheck.
	ErrStoreUnread = errors.New("the store cannot be read")
	// ErrUnordered means that two files of a folder may share keys. See Folder.NewestByName.
	ErrUnordered = errors.New("nothing says which file is newer")
	// ErrMayHideRows means that a folder's file may share keys with one that the table has. See Folder.NewestByName.
	ErrMayHideRows = errors.New("the files may hide newer rows")
	// ErrMayBeOverwritten means that a folder's new file may have the rows of one that was imported, and is gone. See Folder.OriginalsDeleted.
	ErrMayBeOverwritten = errors.New("the files may have rows that were imported before")
	// ErrPathColumns means that a manifest would leave out columns that a file has only in its path. See ImportOptions.IgnorePathColumns.
	ErrPathColumns = errors.New("the columns of a path would be lost")
	// ErrOtherImport means that the table has an unfinished import of another manifest. Repeat that one, undo it,
	// or give up on its rest by importing a manifest with only the table's spec.
	ErrOtherImport = errors.New("another import is unfinished")
	// ErrRowsGone means that rows of an export were imported before, and have left the table. See ImportOptions.Edited.
	ErrRowsGone = errors.New("the table no longer has all of the export's rows")

	// ErrFilesNotKept means that nothing would keep the files that an export names. See ExportOptions.Unpaused.
	ErrFilesNotKept = errors.New("the files may be deleted")
	// ErrTakesOver means that ExportWithoutCluster would take over the cluster's history. See Backups.AcceptDataLoss.
	ErrTakesOver = remote.ErrTakesOver
	// ErrRunning means that ExportWithoutCluster found the cluster to be running. Use [Cluster.Export].
	ErrRunning = backup.ErrRunning

	// ErrNameTaken means that a restore's table exists. See RestoreOptions.As.
	ErrNameTaken = errors.New("the table exists")
	// ErrUndoesDeletions means that a restore may bring back deleted rows. See RestoreOptions.UndoDeletions.
	ErrUndoesDeletions = errors.New("the copy may have deleted rows")

	// ErrUnprovenCopy means that nothing shows a copy to have the old file's rows. See ReplaceOptions.TrustCopies.
	ErrUnprovenCopy = errors.New("the copy may have other rows")
)

// A marked error also matches a kind, which adds nothing to its text.
type marked struct {
	kind error
	error
}

func (m marked) Unwrap() []error { return []error{m.error, m.kind} }

func markf(kind error, format string, args ...any) error {
	return marked{kind, fmt.Errorf(format, args...)}
}
