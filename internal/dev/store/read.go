package store

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	gateway "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/quarrystone/tamp/internal/dev/store/smalldb"
)

func (b *backend) GetObject(ctx context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	out, err := b.readSmall(in, true)
	if out == nil && err == nil {
		return ofOneVersion(ctx, in.Bucket, in.Key, func() (*s3.GetObjectOutput, error) { return b.Posix.GetObject(ctx, in) },
			func(out *s3.GetObjectOutput) { _ = out.Body.Close() })
	}
	return out, err
}

func (b *backend) HeadObject(ctx context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	got, err := b.readSmall(&s3.GetObjectInput{
		Bucket: in.Bucket, Key: in.Key, VersionId: in.VersionId, Range: in.Range, PartNumber: in.PartNumber, ChecksumMode: in.ChecksumMode,
		IfMatch: in.IfMatch, IfNoneMatch: in.IfNoneMatch, IfModifiedSince: in.IfModifiedSince, IfUnmodifiedSince: in.IfUnmodifiedSince,
	}, false)
	if err != nil {
		return nil, err
	}
	if got == nil {
		return ofOneVersion(ctx, in.Bucket, in.Key, func() (*s3.HeadObjectOutput, error) { return b.Posix.HeadObject(ctx, in) }, func(*s3.HeadObjectOutput) {})
	}
	return &s3.HeadObjectOutput{
		AcceptRanges: got.AcceptRanges, ContentLength: got.ContentLength, ContentRange: got.ContentRange, ContentType: got.ContentType,
		ETag: got.ETag, LastModified: got.LastModified, StorageClass: got.StorageClass, ChecksumCRC32C: got.ChecksumCRC32C, ChecksumType: got.ChecksumType,
	}, nil
}

func (b *backend) GetObjectAttributes(ctx context.Context, in *s3.GetObjectAttributesInput) (s3response.GetObjectAttributesResponse, error) {
	got, err := b.readSmall(&s3.GetObjectInput{Bucket: in.Bucket, Key: in.Key, VersionId: in.VersionId, ChecksumMode: types.ChecksumModeEnabled}, false)
	if err != nil {
		return s3response.GetObjectAttributesResponse{}, err
	}
	if got == nil {
		return b.Posix.GetObjectAttributes(ctx, in)
	}
	return s3response.GetObjectAttributesResponse{
		ETag: gateway.TrimEtag(got.ETag), ObjectSize: got.ContentLength, StorageClass: got.StorageClass, LastModified: got.LastModified,
		Checksum: &types.Checksum{ChecksumCRC32C: got.ChecksumCRC32C, ChecksumType: got.ChecksumType},
	}, nil
}

// readSmall answers for an object of the database as versitygw would for its file. It returns nothing if the files must answer.
func (b *backend) readSmall(in *s3.GetObjectInput, withData bool) (*s3.GetObjectOutput, error) {
	if err := checkReadable(aws.ToString(in.Key)); err != nil || aws.ToString(in.VersionId) != "" {
		return nil, err // versitygw refuses every version.
	}
	key, found := b.smallKey(aws.ToString(in.Bucket) + "/" + *in.Key)
	var h smalldb.Header
	var data []byte
	var err error
	if found && withData {
		h, data, found, err = b.small.Get(key)
	} else if found {
		h, found = b.small.Head(key)
	}
	if !found || err != nil {
		return nil, err
	}
	size := int64(h.Size)
	err = gateway.EvaluatePreconditions(etagOf(h), h.Modified(), gateway.PreConditions{
		IfMatch: in.IfMatch, IfNoneMatch: in.IfNoneMatch, IfModSince: in.IfModifiedSince, IfUnmodeSince: in.IfUnmodifiedSince,
	})
	if err != nil {
		return nil, err
	}
	if part := aws.ToInt32(in.PartNumber); part > 1 {
		return nil, s3err.GetInvalidPartNumberRangeErr(1, part)
	}
	first, length, ranged, err := gateway.ParseObjectRange(size, aws.ToString(in.Range))
	if err != nil {
		return nil, err
	}
	out := &s3.GetObjectOutput{
		AcceptRanges: new("bytes"), ContentLength: &length, ContentType: new(usualType), ETag: new(etagOf(h)), LastModified: new(h.Modified()),
		StorageClass: types.StorageClassStandard,
	}
	if ranged || in.PartNumber != nil {
		out.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", first, first+length-1, size))
	}
	if in.ChecksumMode == types.ChecksumModeEnabled && length == size {
		out.ChecksumCRC32C, out.ChecksumType = new(crcOf(h)), types.ChecksumTypeFullObject
	}
	if withData {
		out.Body = io.NopCloser(bytes.NewReader(data[first:][:length]))
	}
	return out, nil
}

// checkReadable keeps a key such as "a//b", which no object has, from reading another's file, or one of the store's own.
func checkReadable(key string) error {
	if !isPlainKey(key) {
		return s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	return nil
}
