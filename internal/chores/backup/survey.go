package backup

import (
	"context"
	"iter"
	"slices"

	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/s3store"
)

// A Survey compares a backup with the store.
type Survey struct {
	Tables, Files, Rows uint64
	// Credentials names those that were valid when it was made.
	Credentials []string
	// Missing are the files that it names and that are absent, or have another size.
	Missing []string
	// Unknown are objects that Tamp named, and that the backup knows nothing of: later writes, for the most
	// part. Another cluster's files under the same root are among them.
	Unknown []s3store.Entry
}

// Survey reads and verifies every shard of a complete backup, and lists the whole root.
func (v *Vault) Survey(ctx context.Context, in Info) (*Survey, error) {
	s := &Survey{}
	// Garbage has no sizes, so known has none.
	var known, live fileset.Set
	for shard := range in.Shards {
		c, err := v.Load(ctx, in, shard)
		if err != nil {
			return nil, err
		}
		s.add(c.Reader(), &known)
		for path, bytes := range c.Reader().LiveSizes {
			live.Add(path, bytes)
		}
	}
	err := v.store.WalkAfter(ctx, v.root+"/", "", func(object s3store.Entry) {
		live.Tick(object.Path, uint64(object.Bytes))
		_, isPack := packname.ParsePath(v.root, object.Path)
		if _, ours := rules.ParsePath(v.root, object.Path); (ours || isPack) && !known.Has(object.Path, 0) {
			s.Unknown = append(s.Unknown, object)
		}
	})
	// An imported file may lie outside the root.
	for shard := uint32(0); shard < in.Shards && err == nil && !live.AllTicked(); shard++ {
		err = v.eachMissing(ctx, in, shard, live.Unticked, func(path string, _ uint64) bool {
			s.Missing = append(s.Missing, path)
			return true
		})
	}
	slices.Sort(s.Missing)
	return s, err
}

func (s *Survey) add(c *catalog.Reader, known *fileset.Set) {
	for t := range c.TablesAfter(0) {
		for path := range t.Image().Known {
			if in, packed := packname.Locate(path); packed {
				path = in.Object
			}
			known.Add(path, 0)
		}
		if info := t.Info(); !t.Dropped() {
			s.Tables, s.Files, s.Rows = s.Tables+1, s.Files+info.Files, s.Rows+info.Rows
		}
	}
	for _, credential := range c.Credentials().GetCredentials() {
		if c.Shard() == catalog.CredentialShard && !credential.Revoked {
			s.Credentials = append(s.Credentials, credential.Name)
		}
	}
}

// Lack returns a file that a complete backup names and the store lacks, or "". Unlike Survey, it lists no more than it must.
func (v *Vault) Lack(ctx context.Context, in Info) (lack string, err error) {
	for shard := uint32(0); shard < in.Shards && err == nil && lack == ""; shard++ {
		err = v.eachMissing(ctx, in, shard, func(all sizes) sizes { return all }, func(path string, _ uint64) bool {
			lack = path
			return false
		})
	}
	return lack, err
}

type sizes = iter.Seq2[string, uint64]

// eachMissing yields the files that the store lacks, among some of a shard's.
func (v *Vault) eachMissing(ctx context.Context, in Info, shard uint32, some func(sizes) sizes, yield func(string, uint64) bool) error {
	c, err := v.Load(ctx, in, shard)
	if err != nil {
		return err
	}
	files, err := collector.RollCall(ctx, v.env, v.store, some(c.Reader().LiveSizes))
	if err == nil {
		files.Unticked(c.Reader().LiveSizes)(yield)
	}
	return err
}
