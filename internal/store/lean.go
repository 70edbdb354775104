package store

import (
	"os"
	"strings"

	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
)

// leanMeta keeps of an object's attributes only its ETag, which fits in the inode.
type leanMeta struct{ meta.XattrMeta }

func dropped(bucket, object, attribute string) bool {
	return object != "" && attribute != "etag" && !strings.Contains(bucket, posix.MetaTmpDir) && !strings.HasPrefix(object, posix.MetaTmpDir)
}

func (m leanMeta) RetrieveAttribute(f *os.File, bucket, object, attribute string) ([]byte, error) {
	if dropped(bucket, object, attribute) {
		return nil, meta.ErrNoSuchKey
	}
	return m.XattrMeta.RetrieveAttribute(f, bucket, object, attribute)
}

func (m leanMeta) StoreAttribute(f *os.File, bucket, object, attribute string, value []byte) error {
	if dropped(bucket, object, attribute) {
		return nil
	}
	return m.XattrMeta.StoreAttribute(f, bucket, object, attribute, value)
}
