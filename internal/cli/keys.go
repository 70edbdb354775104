package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/remote"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// keysFile, in the folder of "tamp up", holds the local store's keys as lines for a shell.
const keysFile = "store.env"

func readKeys(path string) (local.Credentials, error) {
	var keys local.Credentials
	data, err := os.ReadFile(path)
	if err != nil {
		return keys, err
	}
	_, err = fmt.Sscanf(string(data), "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", &keys.AccessKey, &keys.SecretKey)
	if err != nil {
		return keys, fmt.Errorf("%s is damaged; remove it, and \"tamp up\" will make new keys", path)
	}
	return keys, nil
}

// keysLink is where this user's commands look for the keys of a cluster that "tamp up" is running.
func keysLink(genesis *tampv1.Genesis) (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "tamp", fmt.Sprintf("%016x.env", genesis.GetClusterId())), err
}

func shareKeys(genesis *tampv1.Genesis, keysPath string) (withdraw func(), err error) {
	link, err := keysLink(genesis)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(link), 0o700); err != nil {
		return nil, err
	}
	withdraw = func() { _ = os.Remove(link) } // A link that stays holds no secret.
	withdraw()
	return withdraw, os.Symlink(keysPath, link)
}

// A command reads so many files of the store at once.
const parallelInspections = 32

// openStore connects to the cluster's store.
func openStore(status *tampv1.NodeStatus) (*s3store.Store, error) {
	options, err := storeOptions(status)
	if err != nil {
		return nil, err
	}
	return s3store.Open(status.GetSettings().GetStore(), options...)
}

// storeOptions gives the keys of "tamp up". They serve only its own cluster, on loopback, and there they
// come before any keys that the user has for a real cloud.
func storeOptions(status *tampv1.NodeStatus) ([]s3store.Option, error) {
	config := status.GetSettings().GetStore()
	if config.GetEndpoint() == "" {
		return nil, remote.ErrNoStore
	}
	link, noCache := keysLink(status.Genesis)
	if endpoint, err := url.Parse(config.Endpoint); err == nil && endpoint.Hostname() == "127.0.0.1" && noCache == nil {
		if keys, err := readKeys(link); !errors.Is(err, fs.ErrNotExist) {
			return []s3store.Option{s3store.WithKeys(keys.AccessKey, keys.SecretKey)}, err
		}
	}
	return nil, nil
}
