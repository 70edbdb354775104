package store

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Only a file can have tags.

func (b *backend) PutObjectTagging(ctx context.Context, bucket, key, version string, tags map[string]string) error {
	if err := checkReadable(key); err != nil {
		return err
	}
	if err := b.asFile(bucket, key); err != nil {
		return err
	}
	return b.Posix.PutObjectTagging(ctx, bucket, key, version, tags)
}

func (b *backend) DeleteObjectTagging(ctx context.Context, bucket, key, version string) error {
	return b.PutObjectTagging(ctx, bucket, key, version, nil)
}

func (b *backend) GetObjectTagging(ctx context.Context, bucket, key, version string) (map[string]string, error) {
	if small, err := b.readSmall(&s3.GetObjectInput{Bucket: &bucket, Key: &key, VersionId: &version}, false); small != nil || err != nil {
		return map[string]string{}, err
	}
	return b.Posix.GetObjectTagging(ctx, bucket, key, version)
}
