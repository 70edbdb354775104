package access

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/quarrystone/tamp/internal/secret"
)

func TestAMembersConnectionEndsOnceItsKeyIsNoLongerTrusted(t *testing.T) {
	for _, rolledEnd := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			generate := func() (dir string, cert, key []byte) {
				folder := Folder(filepath.Join(t.TempDir(), "keys"))
				must(t, folder.Generate([]string{"127.0.0.1"}, nil))
				cert, _ = os.ReadFile(filepath.Join(folder.Node(), memberCertFile))
				key, _ = os.ReadFile(filepath.Join(folder.Node(), memberKeyFile))
				return folder.Node(), cert, key
			}
			dir, oldCert, _ := generate()
			_, newCert, newKey := generate()
			var ends [2]*Secrets
			for i := range ends {
				ends[i], _ = LoadSecrets(dir)
			}
			near, far := net.Pipe()
			ended := make(chan error, 2)
			drain := func(conn net.Conn) { _, err := io.Copy(io.Discard, conn); ended <- err }
			go func() {
				accepted := tls.Server(far, ends[0].ServerTLS())
				if accepted.HandshakeContext(t.Context()) == nil {
					drain(ends[0].WhileTrusted(accepted, accepted.ConnectionState()))
				}
			}()
			dialer := memberDialer{secret.DialWith(func() *tls.Config { return ends[1].keys.Load().members }), ends[1]}
			dialled, _, err := dialer.ClientHandshake(t.Context(), memberName, near)
			must(t, err)
			go drain(dialled)

			s := ends[rolledEnd]
			must(t, os.WriteFile(s.path(memberKeyFile), newKey, 0o600))
			for last, certs := range [][]byte{append(newCert, oldCert...), newCert} {
				must(t, os.WriteFile(s.path(memberCertFile), certs, 0o600))
				s.reload(s.sumOfFiles(), slog.New(slog.DiscardHandler))
				if synctest.Wait(); len(ended) != 2*last {
					t.Errorf("after roll %d, %d ends are closed. %s", last, len(ended), s.Trouble())
				}
			}
			_ = near.Close()
		})
	}
}
