package s3store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// This file lists every object of a tree of folders, even in a store whose listings leave some out.
//
// For a page of 1,000 keys, SeaweedFS 4.18 reads at most 1,002 entries of a folder. If five of those are subfolders that have just
// been emptied, it finds 997 keys, and takes the folder for finished. That can leave a gap in the middle of a page too. But a
// listing with a delimiter counts every subfolder, empty or not. So a store that is not known to be free of this fault is walked
// one folder at a time.

// So many subfolders are asked for at once.
const foldersAtOnce = 32

// Walk visits every object under prefix, in order.
func (s *Store) Walk(ctx context.Context, prefix string, visit func(Entry)) error {
	return s.WalkAfter(ctx, prefix, "", visit)
}

// WalkAfter is Walk for the objects whose paths sort after the given one.
func (s *Store) WalkAfter(ctx context.Context, prefix, after string, visit func(Entry)) error {
	if !s.traits.listsTrees.Load() {
		start := after
		if strings.Contains(strings.TrimPrefix(after, prefix), "/") {
			start = ""
		}
		first, err := s.listFolder(ctx, prefix, start)
		if err != nil {
			return err
		}
		// The answer may have been the first to name the server.
		if !s.traits.listsTrees.Load() || !slices.ContainsFunc(first.children, func(c child) bool { return c.isFolder }) {
			return s.walkFolder(ctx, first, after, visit)
		}
	}
	for {
		page, err := s.List(ctx, prefix, after)
		for _, object := range page {
			visit(object)
			after = object.Path
		}
		if err != nil || len(page) < PageSize {
			return err
		}
	}
}

// A child is an object or a subfolder. A subfolder's path ends with a slash.
type child struct {
	Entry
	isFolder bool
}

// A folderPage is some of the children of a prefix, in order.
type folderPage struct {
	prefix   string
	children []child
	// next is where the next page starts, or "" if this is the last.
	next string
}

func (s *Store) listFolder(ctx context.Context, prefix, after string) (folderPage, error) {
	children, more, err := s.listChildren(ctx, prefix, after, "/")
	page := folderPage{prefix: prefix, children: children}
	slices.SortFunc(children, func(a, b child) int { return strings.Compare(a.Path, b.Path) })
	for i := 0; more && i < len(children); i++ {
		// After a path with the slash, SeaweedFS would list inside that subfolder. Without it, other servers give the subfolder again.
		page.next = max(page.next, strings.TrimSuffix(children[i].Path, "/"))
	}
	if more && page.next <= after {
		return page, fmt.Errorf("listing %s in %s: the pages do not get past %s", prefix, s.name, after)
	}
	return page, err
}

// WalkChildren visits the objects that are directly in a folder, and its subfolders. A subfolder's path ends with a slash.
func (s *Store) WalkChildren(ctx context.Context, folder string, visit func(path string)) error {
	first, err := s.listFolder(ctx, folder, "")
	if err != nil {
		return err
	}
	return s.eachPage(ctx, first, func(children []child) error {
		for _, c := range children {
			visit(c.Path)
		}
		return nil
	})
}

// eachPage takes the children of a page and of those that follow it, once each.
func (s *Store) eachPage(ctx context.Context, page folderPage, take func([]child) error) (err error) {
	for taken := map[string]bool{}; ; {
		children := slices.DeleteFunc(page.children, func(c child) bool { return taken[c.Path] })
		for _, c := range children {
			if page.next != "" && c.Path > page.next {
				taken[c.Path] = true
			}
		}
		if err := take(children); err != nil || page.next == "" {
			return err
		}
		if page, err = s.listFolder(ctx, page.prefix, page.next); err != nil {
			return err
		}
	}
}

// walkFolder visits what is in and below a folder, given its first page.
func (s *Store) walkFolder(ctx context.Context, first folderPage, after string, visit func(Entry)) error {
	isPassed := func(c child) bool { return c.Path <= after && (!c.isFolder || !strings.HasPrefix(after, c.Path)) }
	return s.eachPage(ctx, first, func(children []child) error {
		for some := range slices.Chunk(slices.DeleteFunc(children, isPassed), foldersAtOnce) {
			if err := s.walkBelow(ctx, some, after, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Store) walkBelow(ctx context.Context, children []child, after string, visit func(Entry)) error {
	var listings errgroup.Group
	pages := make([]folderPage, len(children))
	for i, c := range children {
		if c.isFolder {
			listings.Go(func() (err error) {
				pages[i], err = s.listFolder(ctx, c.Path, "")
				return err
			})
		}
	}
	if err := listings.Wait(); err != nil {
		return err
	}
	for i, c := range children {
		if !c.isFolder {
			visit(c.Entry)
		} else if err := s.walkFolder(ctx, pages[i], after, visit); err != nil {
			return err
		}
	}
	return nil
}
