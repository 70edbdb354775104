package s3store

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
)

type oldVersionsKey struct{}

// errNoVersions means that the store's listing of versions is not known to be complete.
var errNoVersions = errors.New("only Amazon's S3 and MinIO are trusted to list every old version")

// WithOldVersions returns a context under which a listing also gives each deleted object of which the bucket has an old version.
// That needs s3:ListBucketVersions.
func WithOldVersions(ctx context.Context) context.Context {
	return context.WithValue(ctx, oldVersionsKey{}, true)
}

// ListsOldVersions reports whether a context is from WithOldVersions.
func ListsOldVersions(ctx context.Context) bool { return ctx.Value(oldVersionsKey{}) != nil }

// listVersions is listChildren under WithOldVersions. A delete marker has no bytes, and is left out.
func (s *Store) listVersions(ctx context.Context, prefix, after, delimiter string) (children []child, more bool, _ error) {
	type listing struct {
		IsTruncated         *bool
		NextKeyMarker       string
		NextVersionIDMarker string `xml:"NextVersionIdMarker"`
		EncodingType        string
		Version             []Entry
		CommonPrefixes      []struct{ Prefix string }
	}
	for marker, version := after, ""; len(children) < PageSize; {
		query := url.Values{"versions": {""}, "prefix": {prefix}, "encoding-type": {"url"}, "max-keys": {strconv.Itoa(s.pageSizer.keys())}}
		for name, value := range map[string]string{"delimiter": delimiter, "key-marker": marker, "version-id-marker": version} {
			if value != "" {
				query.Set(name, value)
			}
		}
		page, err := getDocument[listing](ctx, s, call{verb: "listing the versions under", path: prefix}, query)
		if err != nil {
			return nil, false, err
		}
		if !s.traits.listsTrees.Load() {
			return nil, false, errNoVersions
		}
		found, err := s.childrenOf(prefix, page.EncodingType, page.Version, page.CommonPrefixes)
		if err != nil {
			return nil, false, err
		}
		for _, c := range found {
			if len(children) == 0 || children[len(children)-1].Path != c.Path {
				children = append(children, c)
			}
		}
		if page.IsTruncated != nil && !*page.IsTruncated {
			return children, false, nil
		}
		next, err := s.unescape(page.EncodingType, page.NextKeyMarker)
		if err != nil || next == "" || next == marker && page.NextVersionIDMarker == version {
			return nil, false, fmt.Errorf("listing the versions under %s in %s: the answer says neither that it is the last nor how to go on", prefix, s.name)
		}
		marker, version = next, page.NextVersionIDMarker
	}
	return children, true, nil
}
