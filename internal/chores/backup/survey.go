package backup

import (
	"context"
	"maps"

	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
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
	// The size of each live file that is not yet found, and 0 for every other known path.
	sizes := map[string]uint64{}
	for shard := range in.Shards {
		c, err := v.Load(ctx, in, shard)
		if err != nil {
			return nil, err
		}
		for t := range c.TablesAfter(0) {
			s.add(t, sizes)
		}
		for _, credential := range c.Credentials().GetCredentials() {
			if shard == catalog.CredentialShard && !credential.Revoked {
				s.Credentials = append(s.Credentials, credential.Name)
			}
		}
	}
	err := v.store.WalkAfter(ctx, v.root+"/", "", func(object s3store.Entry) {
		if size, known := sizes[object.Path]; known && size == uint64(object.Bytes) {
			sizes[object.Path] = 0
		} else if _, ours := rules.ParsePath(v.root, object.Path); ours && !known {
			s.Unknown = append(s.Unknown, object)
		}
	})
	if err != nil {
		return nil, err
	}
	s.Missing, err = v.missing(ctx, sizes)
	return s, err
}

func (s *Survey) add(t *catalog.Table, sizes map[string]uint64) {
	for path := range t.Known {
		sizes[path] = 0
	}
	if t.Dropped() {
		return
	}
	info := t.Info()
	s.Tables, s.Files, s.Rows = s.Tables+1, s.Files+info.Files, s.Rows+info.Rows
	t.Image().List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		for _, f := range run.Files {
			sizes[f.Path] = f.Bytes
		}
		return true
	})
}

// Lack returns a file that a complete backup names and the store lacks, or "". Unlike Survey, it holds one shard at a time and lists no more than it must.
func (v *Vault) Lack(ctx context.Context, in Info) (string, error) {
	for shard := range in.Shards {
		c, err := v.Load(ctx, in, shard)
		if err != nil {
			return "", err
		}
		sizes := map[string]uint64{}
		for t := range c.TablesAfter(0) {
			new(Survey).add(t, sizes)
		}
		if missing, err := v.missing(ctx, sizes); err != nil || len(missing) > 0 {
			return append(missing, "")[0], err
		}
	}
	return "", nil
}

// missing looks for the files that still have a size in sizes. An imported one may lie outside the root.
func (v *Vault) missing(ctx context.Context, sizes map[string]uint64) ([]string, error) {
	maps.DeleteFunc(sizes, func(_ string, size uint64) bool { return size == 0 })
	return collector.Missing(ctx, v.env, v.store, sizes)
}
