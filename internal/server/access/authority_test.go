package access

import (
	"crypto/x509"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func withAuthority(t *testing.T, life time.Duration) (Folder, *x509.Certificate) {
	folder, authority := Folder(t.TempDir()), template("authority", life)
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	must(t, makePair(folder.CA(), filepath.Join(string(folder), "ca.key"), authority, nil))
	return folder, authority
}

func TestANodesCertificateEndsNoLaterThanItsAuthority(t *testing.T) {
	folder, authority := withAuthority(t, clockSlack+24*time.Hour)
	must(t, folder.Generate([]string{"127.0.0.1"}, nil))
	s, err := LoadSecrets(folder.Node())
	must(t, err)
	if at, _ := s.Expiry(); at.After(authority.NotAfter) {
		t.Errorf("the node reports %v, but no client connects after %v", at, authority.NotAfter)
	}
}

func TestAnExpiredAuthoritySignsNothing(t *testing.T) {
	folder, _ := withAuthority(t, clockSlack-time.Hour)
	if err := folder.Generate([]string{"127.0.0.1"}, nil); err == nil || !strings.Contains(err.Error(), "ca.crt expired") {
		t.Errorf("got %v", err)
	}
}
