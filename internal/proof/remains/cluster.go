package remains

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/quarrystone/tamp/internal/dev/local"
)

var reportOfDamage = regexp.MustCompile(`(catalog cannot be opened|piece of the catalog is damaged|snapshot is damaged).*`)

// CheckCluster requires that no coordinator of a closed cluster has met damage to its catalog, or has left any.
// It passes over those whose disks the test has damaged.
func CheckCluster(c *local.Cluster, damaged ...*local.Process) (err error) {
	for _, p := range c.Processes() {
		if p == c.Store || p.DataDir == "" || slices.Contains(damaged, p) {
			continue
		}
		log, _ := os.ReadFile(p.LogPath) // A spare may never have started.
		if report := reportOfDamage.Find(log); report != nil {
			err = errors.Join(err, fmt.Errorf("%s has logged: %s", p.Name, report))
		}
		err = errors.Join(err, Check(p.DataDir))
	}
	return err
}
