package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	gateway "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3response"
)

func (b *backend) ListObjects(ctx context.Context, in *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	page, err := b.list(ctx, in, true)
	return s3response.ListObjectsResult{
		Name: in.Bucket, Prefix: unlessEmpty(in.Prefix), Delimiter: unlessEmpty(in.Delimiter), MaxKeys: in.MaxKeys,
		Marker: unlessEmpty(in.Marker), NextMarker: unlessEmpty(&page.NextMarker), IsTruncated: &page.Truncated,
		Contents: page.Objects, CommonPrefixes: page.CommonPrefixes,
	}, err
}

func (b *backend) ListObjectsV2(ctx context.Context, in *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	after := max(aws.ToString(in.StartAfter), aws.ToString(in.ContinuationToken))
	page, err := b.list(ctx, &s3.ListObjectsInput{
		Bucket: in.Bucket, Prefix: in.Prefix, Delimiter: in.Delimiter, Marker: &after, MaxKeys: in.MaxKeys,
	}, aws.ToBool(in.FetchOwner))
	return s3response.ListObjectsV2Result{
		Name: in.Bucket, Prefix: unlessEmpty(in.Prefix), Delimiter: unlessEmpty(in.Delimiter), MaxKeys: in.MaxKeys,
		StartAfter: unlessEmpty(in.StartAfter), ContinuationToken: unlessEmpty(in.ContinuationToken),
		NextContinuationToken: unlessEmpty(&page.NextMarker), IsTruncated: &page.Truncated,
		Contents: page.Objects, CommonPrefixes: page.CommonPrefixes, KeyCount: new(int32(len(page.Objects) + len(page.CommonPrefixes))),
	}, err
}

// ListObjectVersions gives each object the one version that it has in a bucket without versioning.
func (b *backend) ListObjectVersions(ctx context.Context, in *s3.ListObjectVersionsInput) (s3response.ListVersionsResult, error) {
	page, err := b.list(ctx, &s3.ListObjectsInput{
		Bucket: in.Bucket, Prefix: in.Prefix, Delimiter: in.Delimiter, Marker: in.KeyMarker, MaxKeys: in.MaxKeys,
	}, false)
	result := s3response.ListVersionsResult{
		Name: in.Bucket, Prefix: in.Prefix, Delimiter: in.Delimiter, MaxKeys: in.MaxKeys,
		KeyMarker: in.KeyMarker, VersionIdMarker: in.VersionIdMarker, NextKeyMarker: unlessEmpty(&page.NextMarker),
		IsTruncated: &page.Truncated, CommonPrefixes: page.CommonPrefixes,
	}
	for _, o := range page.Objects {
		result.Versions = append(result.Versions, s3response.ObjectVersion{
			Key: o.Key, ETag: o.ETag, Size: o.Size, LastModified: o.LastModified,
			VersionId: new("null"), IsLatest: new(true), StorageClass: types.ObjectVersionStorageClassStandard,
		})
	}
	return result, err
}

func unlessEmpty(s *string) *string { return gateway.GetPtrFromString(aws.ToString(s)) }

// list is versitygw's walk, made safe beside deletes and writes. Between any two of its steps a name
// may vanish, or pass from a folder to an object or back. A page has every object that outlasted it.
func (b *backend) list(ctx context.Context, in *s3.ListObjectsInput, owners bool) (gateway.WalkResults, error) {
	if _, err := b.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: in.Bucket}); err != nil {
		return gateway.WalkResults{}, err
	}
	if prefix := aws.ToString(in.Prefix); strings.Contains(prefix, "/") && isOwnPath(prefix[:strings.LastIndex(prefix, "/")]) {
		return gateway.WalkResults{}, nil
	}
	b.listing <- struct{}{}
	defer func() { <-b.listing }()
	owner, err := b.ownerOf(ctx, in.Bucket, owners)
	if err != nil {
		return gateway.WalkResults{}, err
	}
	small := b.listSmall(in, owner)
	folders, most := pageOfFolders{FS: b.openBucket(*in.Bucket), backend: b, bucket: *in.Bucket, after: aws.ToString(in.Marker)}, int(aws.ToInt32(in.MaxKeys))
	if len(small) > most {
		folders.until = small[most].name
	}
	describe := b.FileToObj(*in.Bucket, owners)
	page, err := gateway.Walk(ctx, folders,
		aws.ToString(in.Prefix), aws.ToString(in.Delimiter), aws.ToString(in.Marker), aws.ToInt32(in.MaxKeys),
		func(key string, entry fs.DirEntry) (object s3response.Object, err error) {
			// No folder is an object here: see objectPath.
			if entry.IsDir() || isOverwriting(entry.Name()) {
				return object, gateway.ErrSkipObj
			}
			info, err := entry.Info()
			if err == nil && !info.IsDir() {
				object, err = describe(key, fs.FileInfoToDirEntry(info))
			}
			if gone(err) || err == nil && info.IsDir() {
				return object, gateway.ErrSkipObj
			}
			return object, err
		}, []string{posix.MetaTmpDir})
	if err != nil {
		return page, fmt.Errorf("listing %s: %w", *in.Bucket, err)
	}
	return joinPages(small, page, most), nil
}

// ownerOf returns the owner of a bucket's objects, if that is wanted.
func (b *backend) ownerOf(ctx context.Context, bucket *string, wanted bool) (*types.Owner, error) {
	if !wanted {
		return nil, nil
	}
	text, err := b.GetBucketAcl(ctx, &s3.GetBucketAclInput{Bucket: bucket})
	if err != nil {
		return nil, err
	}
	acl, err := auth.ParseACL(text)
	return &types.Owner{ID: &acl.Owner}, err
}

// gone reports whether a path led nowhere, perhaps because an object has taken a folder's name, or no file can have it.
func gone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG)
}
