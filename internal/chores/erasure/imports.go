package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file searches outside the cluster's root. Tamp only names what it finds there, since another program may have used the path again.

// copies looks at what imports have copied for the table, even if none of them got as far as adding a file.
func (s *search) copies(ctx context.Context) (string, error) {
	folder := rules.ImportCopies(s.root, s.work.Table)
	if s.inventory.ImportedUnder != nil {
		folder = rules.AllImportCopies(s.root)
	}
	found, err := s.first(ctx, s.judgeImported, folder)
	return orUnlistable(found, err, folder)
}

// imports looks at the files that the table imported in place, and at the originals of its copies.
func (s *search) imports(ctx context.Context) (string, error) {
	if s.inventory.ImportedUnder == nil {
		return "", nil
	}
	return s.firstInImported(ctx, *s.inventory.ImportedUnder, s.judgeImported)
}

// releasedFiles looks only for imported files and copies that Tamp itself has deleted.
func (s *search) releasedFiles(ctx context.Context) (string, error) {
	if s.inventory.ImportedUnder == nil {
		return "", nil
	}
	judge := func(path string) string {
		if s.inventory.WasReleased(path) {
			return s.judgeImported(path)
		}
		return ""
	}
	folder := rules.ImportCopies(s.root, s.work.Table)
	found, err := s.first(ctx, judge, folder)
	if found, err = orUnlistable(found, err, folder); found == "" && err == nil && isNarrow(s.inventory.ImportedUnder) {
		found, err = s.firstInImported(ctx, *s.inventory.ImportedUnder, judge)
	}
	return unlessUnlistable(found), err
}

// isNarrow reports whether a table's imports have a folder in common. If not, the whole bucket must be listed, which is too much for every day.
func isNarrow(importedUnder *string) bool { return importedUnder != nil && *importedUnder != "" }

func (s *search) firstInImported(ctx context.Context, hidden string, judge judge) (string, error) {
	folder, exists, err := s.findFolder(ctx, hidden)
	found := ""
	if exists {
		found, err = s.firstOutsideRoot(ctx, folder, judge)
	}
	return orUnlistable(found, err, folder)
}

// One entry of a source's shard asks about so many objects.
const objectsPerQuestion = 1000

// importsOfSource looks for what a dropped source imported, and for the originals of its copies. Only its shard has their hashes.
func (s *search) importsOfSource(ctx context.Context, t source) (found string, failure error) {
	var paths []string
	ask := func() {
		step := &wire.ErasureStep{Step: &wire.ErasureStep_Ask{Ask: uint64(t.id)}}
		for _, path := range paths {
			step.PathHashes = append(step.PathHashes, catalog.HashInLedger(path), catalog.HashInLedger(rules.ImportCopies(s.root, t.id)+path))
		}
		answer, err := s.log(ctx, t.shard, step)
		if failure = err; err == nil && answer.FirstImported != nil {
			found = fmt.Sprintf("%q, which was imported or copied by a dropped table that had these rows: delete it", paths[answer.GetFirstImported()/2])
		}
		paths = nil
	}
	refused, err := s.firstInImported(ctx, *t.importedUnder, func(path string) string {
		if paths = append(paths, path); len(paths) == objectsPerQuestion && found == "" && failure == nil {
			ask()
		}
		if found != "" || failure != nil {
			return "which ends the listing"
		}
		return ""
	})
	if found == "" && failure == nil && len(paths) > 0 {
		ask()
	}
	if found != "" || failure != nil {
		return found, failure
	}
	return refused, err
}

const unlistable = "perhaps imported files under"

// unlessUnlistable is for a repeated search. An operator may have let the coordinators list a folder only for the first.
func unlessUnlistable(found string) string {
	if strings.HasPrefix(found, unlistable) {
		return ""
	}
	return found
}

func orUnlistable(found string, err error, folder string) (string, error) {
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Sprintf("%s %q, until the coordinators may list that folder", unlistable, cmp.Or(folder, "/")), nil
	}
	return found, err
}

func (s *search) judgeImported(path string) string {
	switch in := s.inventory; {
	case in.WasReleased(path):
		return "an imported file that was released and is in the store again: delete it"
	case in.IsOriginalOfReleased(path):
		return "of which the table imported a copy: delete the originals of that import"
	case in.IsUnusedCopy(path):
		return "a copy that an import made and the table does not use: finish that import, or delete the copy and its original"
	case in.IsOtherCopyOfReleased(path):
		return "another import's copy of a file that the table imported: delete it unless another table has imported it"
	}
	return ""
}

// findFolder undoes rules.HideFolder, one name at a time. If it fails, it returns the folder that it could not list.
func (s *search) findFolder(ctx context.Context, hidden string) (folder string, exists bool, _ error) {
	if !rules.IsHiddenFolder(hidden) {
		return hidden, true, nil
	}
	for rules.HideFolder(folder) != hidden {
		next := ""
		err := s.store.WalkChildren(ctx, folder, func(path string) {
			if strings.HasSuffix(path, "/") && len(path) > len(folder) && strings.HasPrefix(hidden, rules.HideFolder(path)) {
				next = path
			}
		})
		if err != nil || next == "" {
			return folder, false, err
		}
		folder = next
	}
	return folder, true, nil
}

// firstOutsideRoot does not list the cluster's own folders, which may have millions of objects.
func (s *search) firstOutsideRoot(ctx context.Context, folder string, judge judge) (found string, err error) {
	switch {
	case folder == s.root+"/", folder == rules.AllImportCopies(s.root):
		return "", nil
	case !strings.HasPrefix(s.root, folder):
		return s.first(ctx, judge, folder)
	}
	var subfolders []string
	err = s.store.WalkChildren(ctx, folder, func(path string) {
		if strings.HasSuffix(path, "/") && len(path) > len(folder) {
			subfolders = append(subfolders, path)
		} else if why := judge(path); why != "" && found == "" {
			found = fmt.Sprintf("%q, %s", path, why)
		}
	})
	for i := 0; i < len(subfolders) && found == "" && err == nil; i++ {
		found, err = s.firstOutsideRoot(ctx, subfolders[i], judge)
	}
	return found, err
}
