package s3store

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// This is AWS's Signature Version 4. The SDK's signer takes ten times the CPU, and a test holds the two to the same signatures.

const (
	// Bodies are not signed, since that would cost a SHA-256 of every byte. Their checksums are.
	unsignedPayload = "UNSIGNED-PAYLOAD"
	signingMethod   = "AWS4-HMAC-SHA256"
)

// A head is all of a signed request but its body. Give it back to heads after use.
type head struct {
	// path and query are escaped.
	method, path, query string
	// The names are in lower case.
	fields []field
	buffer []byte
}

type field struct{ name, value string }

var heads = sync.Pool{New: func() any { return new(head) }}

func (s *Store) signHead(r request, keys aws.Credentials, now time.Time) *head {
	h := heads.Get().(*head)
	h.method, h.path, h.query = r.method, escapePath(s.base+"/"+r.path), strings.ReplaceAll(r.query.Encode(), "+", "%20")
	date := now.UTC().Format("20060102T150405Z")
	h.fields = append(h.fields[:0], field{"host", s.host}, field{"x-amz-content-sha256", unsignedPayload}, field{"x-amz-date", date})
	if keys.SessionToken != "" {
		h.fields = append(h.fields, field{"x-amz-security-token", strings.TrimSpace(keys.SessionToken)})
	}
	if size := r.bodyBytes(); size > 0 {
		h.fields = append(h.fields, field{"content-length", strconv.FormatInt(size, 10)})
	}
	for name, values := range r.header {
		h.fields = append(h.fields, field{strings.ToLower(name), values[0]})
	}
	slices.SortFunc(h.fields, func(a, b field) int { return strings.Compare(a.name, b.name) })

	b := appendAll(h.buffer[:0], h.method, "\n", h.path, "\n", h.query, "\n")
	for _, f := range h.fields {
		b = appendAll(b, f.name, ":", f.value, "\n")
	}
	b = appendAll(h.appendNames(append(b, '\n')), "\n", unsignedPayload)
	sum, key := sha256.Sum256(b), s.keyFor(keys.SecretAccessKey, date[:len("20060102")])
	b = hex.AppendEncode(appendAll(b[:0], signingMethod, "\n", date, "\n", key.scope, "\n"), sum[:])
	copy(sum[:], key.sign(b))
	b = appendAll(b[:0], signingMethod, " Credential=", keys.AccessKeyID, "/", key.scope, ", SignedHeaders=")
	h.buffer = hex.AppendEncode(append(h.appendNames(b), ", Signature="...), sum[:])
	h.fields = append(h.fields, field{"authorization", string(h.buffer)}, field{"user-agent", "tamp"})
	return h
}

func (h *head) appendNames(b []byte) []byte {
	for _, f := range h.fields {
		b = appendAll(b, f.name, ";")
	}
	return b[:len(b)-1]
}

func appendAll(b []byte, texts ...string) []byte {
	for _, text := range texts {
		b = append(b, text...)
	}
	return b
}

// escapePath escapes a path once. S3 signs it as it is sent, where other AWS services escape it a second time.
func escapePath(path string) string {
	isOdd := func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < '-' || c > '9') && (c < 'A' || c > 'Z') && c != '_' && c != '~'
	}
	if !strings.ContainsFunc(path, isOdd) {
		return path
	}
	return strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(path))
}

// A signingKey serves one secret for one day.
type signingKey struct {
	secret, day, scope string
	macs               sync.Pool
}

func (s *Store) keyFor(secret, day string) *signingKey {
	if k := s.signingKey.Load(); k != nil && k.day == day && k.secret == secret {
		return k
	}
	derived, scope := []byte("AWS4"+secret), []string{day, s.region, "s3", "aws4_request"}
	for _, part := range scope {
		mac := hmac.New(sha256.New, derived)
		mac.Write([]byte(part))
		derived = mac.Sum(nil)
	}
	k := &signingKey{secret: secret, day: day, scope: strings.Join(scope, "/")}
	k.macs.New = func() any { return hmac.New(sha256.New, derived) }
	s.signingKey.Store(k)
	return k
}

// sign overwrites text with its signature, and returns that.
func (k *signingKey) sign(text []byte) []byte {
	mac := k.macs.Get().(hash.Hash)
	defer k.macs.Put(mac)
	mac.Reset()
	mac.Write(text)
	return mac.Sum(text[:0])
}
