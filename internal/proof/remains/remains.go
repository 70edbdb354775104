// Package remains checks the data folder that a coordinator has left. Replicas mend each other, so right answers do not show that it is sound.
package remains

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/segstore"
)

// Check opens each snapshot from which a stopped member would start, and verifies every piece that it names.
func Check(dataDir string) (err error) {
	folder, err := logstore.Open(vfs.Default, dataDir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	identity, err := folder.Identity()
	if errors.Is(err, logstore.ErrNewerFormat) {
		return nil // A trial of the next release has left it.
	} else if identity == nil {
		return err
	}
	log, boots, err := folder.OpenLog(logstore.LogConfig{Shards: identity.GetGenesis().GetShards()})
	if err != nil {
		return err
	}
	for number, boot := range boots {
		file, snapshots := boot.State.GetSnapshot().GetFile(), folder.Snapshots(uint32(number))
		if file == 0 {
			continue
		}
		store := pieces{segment.NewMemory(), snapshots.Dir()}
		if _, failure := snapshots.Load(file, func(r io.Reader) (any, error) { return shard.Decode(r, store, legacy.Opener{}) }); failure != nil {
			err = errors.Join(err, fmt.Errorf("the snapshot in %s does not open: %w", snapshots.Dir(), failure))
		}
	}
	return errors.Join(err, log.Close())
}

// pieces is a segment.Store that changes nothing in its folder.
type pieces struct {
	*segment.Memory
	dir string
}

func (p pieces) Open(info segment.Info) (segment.File, error) {
	data, err := os.ReadFile(filepath.Join(p.dir, info.ID.String()+segstore.Suffix))
	if err != nil {
		return nil, err
	}
	return segment.FileOf(data), info.Verify(data)
}
