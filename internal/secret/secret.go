// Package secret makes credentials' secrets, and keeps them and other keys in private files.
package secret

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"strings"
)

// The prefix lets a scanner find a secret that has leaked.
const prefix = "tamp_"

// No key or chain of certificates comes near this size.
const maxFileBytes = 1 << 20

var form = regexp.MustCompile(`^` + prefix + `[0-9a-f]{64}$`)

// New returns a random secret. It is too long to guess, so its digest needs no salt and no slow hash.
func New() string {
	var random [32]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return prefix + hex.EncodeToString(random[:])
}

// Digest is what the cluster stores of a secret.
func Digest(secret string) []byte {
	sum := sha256.Sum256([]byte(secret))
	return sum[:]
}

// Check never quotes its argument.
func Check(secret string) error {
	if !form.MatchString(secret) {
		return errors.New(`it is not a credential, which is "tamp_" and 64 hex digits; make one with "tamp credential create"`)
	}
	return nil
}

// Read returns the secret in a credential's file.
func Read(path string) (string, error) {
	if Check(strings.TrimSpace(path)) == nil {
		return "", errors.New("a credential was given in place of the name of its file; put it in a file that only you can read")
	}
	data, err := ReadPrivate(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(string(data))
	if err := Check(secret); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}

// ReadPrivate refuses a file that every user can open. Its group may, as systemd and Kubernetes arrange.
func ReadPrivate(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Mode().IsRegular() && info.Mode().Perm()&0o007 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%s should be private, but is open to every user (mode %04o); run chmod 600 on it", path, info.Mode().Perm())
	}
	return io.ReadAll(io.LimitReader(file, maxFileBytes))
}

// WritePrivate makes a file that only its owner can open. It replaces none.
func WritePrivate(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// ReadKeyPair loads a certificate and its private key.
func ReadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, err := os.ReadFile(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ReadPrivate(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return pair, fmt.Errorf("%s and %s: %w", certFile, keyFile, err)
	}
	return pair, nil
}

// ReadPool returns the certificates in a PEM file. For no file it returns nil, which means the system's.
func ReadPool(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}
