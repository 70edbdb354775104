package access

import (
	"crypto/x509"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
)

func TestKnownBugNothingWarnsThatTheAuthorityExpires(t *testing.T) {
	folder, authority := Folder(t.TempDir()), template("authority", 48*time.Hour)
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	must(t, makePair(folder.CA(), filepath.Join(string(folder), "ca.key"), authority, nil))
	must(t, folder.Generate([]string{"127.0.0.1"}, nil))
	s, err := LoadSecrets(folder.Node())
	must(t, err)
	if at, _ := s.Expiry(); at.After(authority.NotAfter) {
		err = fmt.Errorf("the node reports %v, but no client connects after %v", at, authority.NotAfter)
	}
	known.Bug(t, err)
}
