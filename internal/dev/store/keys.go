package store

import (
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3err"
)

// These are the limits of the file systems that the store runs on.
const (
	maxNameBytes = 255
	maxPathBytes = 4095
)

// overwriting matches the name that versitygw gives a new object for a moment, on its way to an old one's.
var overwriting = regexp.MustCompile(`(?s)^\..+\.sgwtmp\.\d+$`)

func isOverwriting(name string) bool {
	return strings.HasPrefix(name, ".") && overwriting.MatchString(name)
}

// isOwnPath reports whether a key, or a listing's prefix, leads into the folder that has the database and unfinished uploads.
func isOwnPath(key string) bool {
	first, _, _ := strings.Cut(path.Clean("/" + key)[1:], "/")
	return strings.EqualFold(first, posix.MetaTmpDir) // Some file systems ignore case.
}

func isPlainKey(key string) bool {
	return fs.ValidPath(key) && !isOwnPath(key) && !isOverwriting(path.Base(key))
}

// objectPath refuses keys that are not plain paths, such as "a/", "a//b" and "../a". A file system
// would give them the name of another key, of a folder, or of something outside the bucket.
func objectPath(bucket, key *string) (string, error) {
	path := aws.ToString(bucket) + "/" + aws.ToString(key)
	if !fs.ValidPath(path) || !isPlainKey(aws.ToString(key)) {
		return "", s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	return filepath.FromSlash(path), nil
}

// checkNewKey refuses a key that no file can have, or that a listing would not show as it is.
func checkNewKey(path string) error {
	if len(path) > maxPathBytes {
		return s3err.GetKeyTooLongErr(int64(len(path)), maxPathBytes)
	}
	for name := range strings.SplitSeq(filepath.ToSlash(path), "/") {
		if len(name) > maxNameBytes {
			return s3err.GetKeyTooLongErr(int64(len(name)), maxNameBytes)
		}
		if name == posix.MetaTmpDir || strings.ContainsFunc(name, notInXML) {
			return s3err.GetAPIError(s3err.ErrInvalidURI)
		}
	}
	return nil
}

func notInXML(r rune) bool {
	return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xfffe || r == 0xffff
}

// newObjectPath is objectPath for a write.
func newObjectPath(bucket, key *string) (string, error) {
	path, err := objectPath(bucket, key)
	if err != nil {
		return "", err
	}
	return path, checkNewKey(path)
}
