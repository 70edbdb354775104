package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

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

// takeTurn waits for any other call that is changing an upload, and returns the folder of its parts. The caller unlocks turn.
func (b *backend) takeTurn(bucket, key, id *string) (parts string, turn *sync.Mutex, err error) {
	name := aws.ToString(id)
	if !filepath.IsLocal(name) || strings.ContainsAny(name, "./") {
		return "", nil, s3err.GetNoSuchUploadErr(name)
	}
	turn = &b.turns[maphash.String(b.seed, name)%uint64(len(b.turns))]
	turn.Lock()
	return filepath.Join(aws.ToString(bucket), posix.MetaTmpMultipartDir, fmt.Sprintf("%x", sha256.Sum256([]byte(aws.ToString(key)))), name), turn, nil
}

func (b *backend) CreateMultipartUpload(ctx context.Context, in s3response.CreateMultipartUploadInput) (out s3response.InitiateMultipartUploadResult, err error) {
	if _, err := newObjectPath(in.Bucket, in.Key); err != nil {
		return out, err
	}
	return b.Posix.CreateMultipartUpload(ctx, in)
}

// UploadPart syncs the part again after its last attribute, so that a completion after a power cut finds it whole or not at all.
// It then names the part in the upload's turn, and only if the upload is still open. versitygw would make its folder again, where nothing looks.
func (b *backend) UploadPart(ctx context.Context, in *s3.UploadPartInput) (out *s3.UploadPartOutput, err error) {
	if err := b.checkRoom(nil); err != nil {
		return nil, err
	}
	var parts string
	var turn *sync.Mutex
	err = b.withBody(in.Body, in.ContentLength, func(body io.Reader) (err error) {
		in.Body = body
		out, err = b.UploadPartWithPostFunc(ctx, in, func(staged *os.File) (err error) {
			if err := b.syncStaged(staged); err != nil {
				return err
			}
			if parts, turn, err = b.takeTurn(in.Bucket, in.Key, in.UploadId); err != nil {
				return err
			}
			if _, err := os.Stat(parts); err != nil {
				return s3err.GetNoSuchUploadErr(*in.UploadId)
			}
			return nil
		})
		return err
	})
	if turn != nil {
		turn.Unlock()
	}
	if refusal, ok := errors.AsType[s3err.S3Error](err); ok {
		return nil, refusal // versitygw would answer a wrapped one with a 500.
	}
	return out, err
}

func (b *backend) UploadPartCopy(ctx context.Context, in *s3.UploadPartCopyInput) (out s3response.CopyPartResult, err error) {
	if _, _, err := b.copySource(in.CopySource); err != nil {
		return out, err
	}
	_, turn, err := b.takeTurn(in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return out, err
	}
	defer turn.Unlock()
	return b.Posix.UploadPartCopy(ctx, in)
}

func (b *backend) AbortMultipartUpload(ctx context.Context, in *s3.AbortMultipartUploadInput) error {
	_, turn, err := b.takeTurn(in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return err
	}
	defer turn.Unlock()
	return b.Posix.AbortMultipartUpload(ctx, in)
}

// ListMultipartUploads cuts versitygw's whole list into pages, since that refuses its own markers. Common prefixes are all on the first.
func (b *backend) ListMultipartUploads(ctx context.Context, in *s3.ListMultipartUploadsInput) (s3response.ListMultipartUploadsResult, error) {
	all := *in
	all.KeyMarker, all.UploadIdMarker, all.MaxUploads = nil, nil, new(int32(math.MaxInt32))
	page, err := b.Posix.ListMultipartUploads(ctx, &all)
	page.KeyMarker, page.UploadIDMarker, page.MaxUploads = aws.ToString(in.KeyMarker), aws.ToString(in.UploadIdMarker), int(aws.ToInt32(in.MaxUploads))
	if page.KeyMarker != "" {
		page.CommonPrefixes = nil
	}
	page.Uploads = slices.DeleteFunc(page.Uploads, func(u s3response.Upload) bool {
		return u.Key < page.KeyMarker || u.Key == page.KeyMarker && (page.UploadIDMarker == "" || u.UploadID <= page.UploadIDMarker)
	})
	slices.SortFunc(page.Uploads, func(a, b s3response.Upload) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.UploadID, b.UploadID))
	})
	page.IsTruncated = len(page.Uploads) > page.MaxUploads
	page.Uploads = page.Uploads[:min(len(page.Uploads), page.MaxUploads)]
	if last := len(page.Uploads) - 1; page.IsTruncated && last >= 0 {
		page.NextKeyMarker, page.NextUploadIDMarker = page.Uploads[last].Key, page.Uploads[last].UploadID
	}
	return page, err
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
	parts, turn, err := b.takeTurn(in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return out, "", err
	}
	defer turn.Unlock()
	err = b.publish(in.Bucket, in.Key, nil, func() error {
		defer b.holdOffDeletes(in.Bucket, in.Key, in.IfMatch)()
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
