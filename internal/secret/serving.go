package secret

import (
	"crypto/tls"
	"sync"
	"time"
)

// Serving returns a config that shows the certificate which the files hold, within a second of a change. While they cannot
// be read, as in the middle of a copy, it shows what they held last.
func Serving(certFile, keyFile string) (*tls.Config, error) {
	pair, err := ReadKeyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	read := time.Now()
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > time.Second {
			read = time.Now()
			if newer, err := ReadKeyPair(certFile, keyFile); err == nil {
				pair = newer
			}
		}
		return new(pair), nil
	}}, nil
}
