package store

import (
	"context"
	"io/fs"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3err"
)

func (b *backend) HeadObject(ctx context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	if err := checkReadable(aws.ToString(in.Key)); err != nil {
		return nil, err
	}
	return b.Posix.HeadObject(ctx, in)
}

func (b *backend) GetObject(ctx context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	if err := checkReadable(aws.ToString(in.Key)); err != nil {
		return nil, err
	}
	return b.Posix.GetObject(ctx, in)
}

// checkReadable keeps a key such as "a//b", which no object has, from reading another's file.
func checkReadable(key string) error {
	if !fs.ValidPath(key) {
		return s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	return nil
}
