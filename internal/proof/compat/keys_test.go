package compat

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The keys are made and read in the year 2000, where a synctest starts. So the test never
// meets their expiry, and no real node would accept them.
func writeKeys(t *testing.T, fixture string) {
	synctest.Test(t, func(t *testing.T) {
		must(t, access.Folder(filepath.Join(fixture, "keys")).Generate([]string{"n1.invalid"}, nil))
	})
	must(t, secret.WritePrivate(filepath.Join(fixture, "keys", "writer.credential"), []byte(writerSecret("a")+"\n")))
}

func TestOldKeysAndCredentialsStillWork(t *testing.T) {
	eachFixture(t, func(t *testing.T, fixture string) {
		keys := access.Folder(t.TempDir())
		must(t, os.CopyFS(string(keys), os.DirFS(filepath.Join(fixture, "keys"))))
		eachFile(t, string(keys), func(path string) { must(t, os.Chmod(filepath.Join(string(keys), path), 0o600)) })
		synctest.Test(t, func(t *testing.T) {
			_, err := access.LoadSecrets(keys.Node())
			must(t, err)
			// Issuing again uses the old authority, and works out the root's digest anew.
			must(t, keys.Generate([]string{"n2.invalid"}, nil))
		})
		for _, name := range []string{"ca.crt", "node/member.crt", "node/root.sha256"} {
			now, err := os.ReadFile(filepath.Join(string(keys), name))
			must(t, err)
			compare(t, filepath.Join(fixture, "keys", name), string(now))
		}

		writer, err := secret.Read(filepath.Join(string(keys), "writer.credential"))
		must(t, err)
		folder, err := logstore.Open(vfs.Default, copyOfData(t, fixture))
		must(t, err)
		defer folder.Close()
		known := replay(t, folder, 0, bootOf(t, folder, 0)).Reader().Credentials().GetCredentials()
		if !slices.ContainsFunc(known, func(c *tampv1.Credential) bool { return bytes.Equal(c.Digest, secret.Digest(writer)) }) {
			t.Error("the catalog does not know the writer's credential")
		}
	})
}
