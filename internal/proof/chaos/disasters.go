package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/quarrystone/tamp/internal/proof/chaos/twins"
)

// runDisasters has a load and a judge of its own, so its report is only what was checked.
func runDisasters(ctx context.Context, c config, stdout, stderr io.Writer) error {
	fmt.Fprintf(stderr, "--seed %d, in %s\n", c.seed, c.dir)
	disks := filepath.Join(c.dir, disksFolder)
	checked, err := twins.Run(ctx, twins.Config{Dir: disks, Seed: c.seed, Rounds: c.disasters, Packs: c.packs, Log: stderr})
	if err != nil {
		return fmt.Errorf("%w; the data and the logs are in %s", err, disks)
	}
	if c.json {
		err = json.NewEncoder(stdout).Encode(map[string]any{"seed": c.seed, "checked": checked, "verified": true})
	} else {
		_, err = fmt.Fprintf(stdout, "checked       %v\nverified      true\n", checked)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(disks)
}
