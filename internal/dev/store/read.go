package store

import (
	"context"
	"encoding/base64"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3err"
)

// readBackHeader, on a HEAD, asks for the CRC32C of the file as it is now, in place of the one that was recorded.
//
// The second release's collector does not read a large output itself, and relies on this before it deletes the inputs.
const readBackHeader = "Tamp-Read-Back"

// noteReadBack passes the header on to HeadObject, which sees only the request's context.
func noteReadBack(ctx fiber.Ctx) error {
	if ctx.Get(readBackHeader) != "" {
		ctx.Locals(readBackHeader, true)
	}
	return ctx.Next()
}

func (b *backend) HeadObject(ctx context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	if err := checkReadable(aws.ToString(in.Key)); err != nil {
		return nil, err
	}
	out, err := b.Posix.HeadObject(ctx, in)
	if err != nil || ctx.Value(readBackHeader) == nil {
		return out, err
	}
	b.reading <- struct{}{}
	defer func() { <-b.reading }()
	file, err := os.Open(filepath.Join(*in.Bucket, *in.Key))
	if gone(err) {
		return nil, s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffer, free := borrow(maxFrontWrite)
	defer free()
	sum := crc32.New(castagnoli)
	// The wrapper hides the file's WriteTo, which would not use the buffer.
	size, err := io.CopyBuffer(sum, struct{ io.Reader }{file}, buffer)
	if err != nil {
		return nil, err
	}
	out.ContentLength, out.ChecksumCRC32C, out.ChecksumType = &size, new(base64.StdEncoding.EncodeToString(sum.Sum(nil))), types.ChecksumTypeFullObject
	return out, nil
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
