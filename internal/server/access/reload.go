package access

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"os"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const reloadEvery = time.Second

var errRootReplaced = status.Error(codes.Unauthenticated, "the root credential has been replaced")

// Watch takes up changes to the node's folder until ctx ends. It reads the files, since a notice of a change
// is not given on every file system, nor when a link above them is moved.
func (s *Secrets) Watch(ctx context.Context, log *slog.Logger) {
	var before digest
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadEvery):
		}
		// A folder that is still being written may be sound, and yet lack the end of a chain.
		now := s.sumOfFiles()
		if now == before {
			s.reload(now, log)
		}
		before = now
	}
}

func (s *Secrets) sumOfFiles() digest {
	sum := sha256.New()
	for _, name := range []string{CertFile, KeyFile, memberCertFile, memberKeyFile, rootDigestFile} {
		data, _ := os.ReadFile(s.path(name)) // Loading reports the error.
		sum.Write(data)
	}
	return digest(sum.Sum(nil))
}

// reload takes all of the folder or none of it.
func (s *Secrets) reload(sum digest, log *slog.Logger) {
	s.reloading.Lock()
	defer s.reloading.Unlock()
	old := s.keys.Load()
	if sum == old.sum {
		s.trouble.Store(nil)
		return
	}
	next, err := s.load()
	if err == nil {
		err = next.checkSuccessor()
	}
	if err != nil {
		if text := "cannot use the new files in its folder of secrets, and keeps its earlier keys: " + err.Error(); text != s.Trouble() {
			s.trouble.Store(&text)
			log.Warn("this node " + text)
		}
		return
	}
	if next.root == old.root {
		next.rootValid = old.rootValid
	} else {
		defer old.rootValid.end(errRootReplaced)
	}
	s.keys.Store(next)
	s.closeDistrusted()
	s.trouble.Store(nil)
	expiry, _ := s.Expiry()
	log.Info("loaded new secrets", "valid_until", expiry)
}

// Trouble completes a sentence about the node if its folder has changed and cannot be used. It would not start again.
func (s *Secrets) Trouble() string {
	if text := s.trouble.Load(); text != nil {
		return *text
	}
	return ""
}
