package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/s3store"
)

// ErrRootInUse means that a root has objects that a new cluster did not put there.
var ErrRootInUse = errors.New("the root is in use")

// A Founder is a new cluster that wants to be the first under a root.
type Founder struct {
	Store   Store
	Root    string
	Cluster uint64
}

func (f Founder) marks() string { return Prefix(f.Root) + "founder-" }
func (f Founder) mark() string  { return fmt.Sprintf("%s%016x", f.marks(), f.Cluster) }

// Reserve succeeds only if the root is empty, and for at most one of the founders that race: each leaves
// a mark and then lists, so the later of two sees the other's. Both may fail. One that fails must Withdraw.
func (f Founder) Reserve(ctx context.Context) error {
	// This first look keeps marks out of a root that is plainly taken.
	if err := f.checkAlone(ctx); err != nil {
		return err
	}
	if _, err := freshname.Put(ctx, f.Store, f.mark(), bytes.NewReader(nil), 0); err != nil {
		return err
	}
	return f.checkAlone(ctx)
}

// Withdraw frees the root of a cluster that was not made.
func (f Founder) Withdraw(ctx context.Context) error {
	own := []string{f.mark()}
	err := f.Store.WalkAfter(ctx, f.marks(), "", func(object s3store.Entry) {
		if object.Path != f.mark() && f.owns(object.Path) {
			own = append(own, object.Path)
		}
	})
	return errors.Join(Delete(ctx, f.Store, own), err)
}

// owns reports whether an object is this founder's mark, from its first try at writing that or from a later one.
func (f Founder) owns(path string) bool {
	return strings.HasPrefix(path, f.marks()) && strings.HasSuffix(path, fmt.Sprintf("-%016x", f.Cluster))
}

func (f Founder) checkAlone(ctx context.Context) error {
	var rival error
	for after := ""; ; {
		page, err := f.Store.List(ctx, f.Root+"/", after)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return rival
		}
		for _, object := range page {
			switch after = object.Path; {
			// Some consoles make an empty object to stand for a folder.
			case f.owns(after), strings.HasPrefix(after, trialPrefix(f.Root)), strings.HasSuffix(after, "/"):
			case strings.HasPrefix(after, f.marks()):
				rival = fmt.Errorf("%w: another init has reserved it; if that has ended, and no node is in its cluster, delete the object %q", ErrRootInUse, after)
			default:
				return fmt.Errorf("%w: it has the object %q; start the nodes on their old disks, restore the cluster that was there, or choose another root", ErrRootInUse, after)
			}
		}
	}
}
