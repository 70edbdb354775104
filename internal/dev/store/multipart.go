package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	gateway "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
)

// versitygw adds an ETag and this suffix to the name of an upload's folder while it joins the parts.
const joiningSuffix = ".inprogress"

// UploadPart syncs the part again after its last attribute, so that a completion after a power cut finds it whole or not at all.
func (b *backend) UploadPart(ctx context.Context, in *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	return b.UploadPartWithPostFunc(ctx, in, b.syncStaged)
}

// CompleteMultipartUpload succeeds only once the object of this very upload is on disk.
//
// Left alone, versitygw tells a repeated call that it worked whenever another call has begun, or any
// object has the key. So calls for one upload take turns, and a repeat is answered from the upload's
// id, which is stored with the object.
func (b *backend) CompleteMultipartUpload(ctx context.Context, in *s3.CompleteMultipartUploadInput) (
	out s3response.CompleteMultipartUploadResult, version string, err error,
) {
	bucket, key, id := aws.ToString(in.Bucket), aws.ToString(in.Key), aws.ToString(in.UploadId)
	if !filepath.IsLocal(id) || strings.ContainsAny(id, "./") {
		return out, "", s3err.GetNoSuchUploadErr(id)
	}
	turn := &b.completing[maphash.String(b.seed, id)%uint64(len(b.completing))]
	turn.Lock()
	defer turn.Unlock()
	err = b.publish(in.Bucket, in.Key, func() error {
		parts := filepath.Join(bucket, posix.MetaTmpMultipartDir, fmt.Sprintf("%x", sha256.Sum256([]byte(key))), id)
		if uploadOf(bucket, key) == id {
			// A crash may have left some of the parts of an upload that was completed.
			if err := os.RemoveAll(parts); err != nil {
				return err
			}
		} else if _, err := os.Stat(parts); err != nil {
			return s3err.GetNoSuchUploadErr(id)
		}
		out, version, err = b.Posix.CompleteMultipartUpload(ctx, in)
		return err
	})
	return out, version, err
}

// uploadOf returns the id of the upload that made an object, or "" if there is none.
func uploadOf(bucket, key string) string {
	value, err := meta.XattrMeta{}.RetrieveAttribute(nil, bucket, key, uploadAttribute)
	if err != nil {
		return ""
	}
	upload, err := gateway.UnmarshalMpUploadMetadata(value, false)
	if err != nil {
		return ""
	}
	return upload.UploadID
}

// reopenUploads undoes the start of every completion that a crash interrupted, so that the upload can
// be completed or aborted again.
func reopenUploads() error {
	folders, err := filepath.Glob(filepath.Join("*", posix.MetaTmpMultipartDir, "*", "*"+joiningSuffix))
	for _, folder := range folders {
		id, _, _ := strings.Cut(filepath.Base(folder), ".")
		err = errors.Join(err, os.Rename(folder, filepath.Join(filepath.Dir(folder), id)))
	}
	return err
}
