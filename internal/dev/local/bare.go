package local

import (
	"os"
	"path/filepath"
)

// Bare returns a cluster with no coordinators and no store, to Spawn the clients of one that runs elsewhere.
// Their logs go under dir.
func Bare(dir string, credentials Credentials) (*Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir, Credentials: credentials, config: Config{Dir: dir}, executable: executable}
	return c, os.MkdirAll(filepath.Join(dir, "logs"), 0o700)
}
